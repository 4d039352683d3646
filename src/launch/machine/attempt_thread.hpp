// The thread that does all of one machine's waiting on the file system for one attempt. Between its
// tasks, it appends whole lines of the attempt's output to the files `stdout` and `stderr`.
#pragma once

#include <array>
#include <list>
#include <string>

#include "launch/machine/attempt_folder.hpp"
#include "launch/system/errands.hpp"

namespace tidelock::launch {

class AttemptThread {
 public:
  enum class Writer : std::uint8_t {
    kRank,
    kPrepare,
    kCheck,  // may be reading the files, so its output waits for flush()
  };

  // `is_shared` if other machines append to the same files. Throws std::system_error.
  static std::shared_ptr<AttemptThread> start(std::shared_ptr<AttemptFolder> folder,
                                              bool is_shared);
  AttemptThread(std::shared_ptr<AttemptFolder> folder, bool is_shared);

  // Any thread may call these.
  void post(std::function<void()> task) { tasks_.post(std::move(task)); }
  Fd open_pipe(int stream, Writer writer);  // returns its writing end
  // The reading end of a pipe whose writer lasts as long as this.
  Fd open_lifeline();

  // These are for tasks.
  // A prepare command may have replaced the folder, or brought in an earlier attempt's files.
  void start_afresh();
  void turn(Time longest_wait);
  bool has_rank_pipes() const;
  // Writes all that the pipes hold, and closes the files. Throws FileError if any output has been
  // lost.
  void flush();
  // The start of what the last command has printed.
  std::string take_command_output() { return std::exchange(command_output_, {}); }
  void end() { has_ended_ = true; }

 private:
  struct Source {
    Fd pipe;
    int stream = 0;
    Writer writer{};
    std::string text;  // that has yet to be passed on
  };

  struct File {
    std::string name;
    Fd fd;
    std::string unwritten;
  };

  File& file_of(int stream) { return files_.at(stream - 1); }
  void watch(Source source);
  ssize_t read_some(Source& source);
  void pass_on(Source& source, std::size_t length);
  void open(File& file, int flags = 0);
  void write(File& file);
  int append_in_turn(const Fd& file, std::string_view text);
  void note_error(const File& file, int error);

  const std::shared_ptr<AttemptFolder> folder_;
  const bool is_shared_;
  engine::Poller poller_;
  Errands tasks_;
  Errands new_pipes_;
  std::list<Source> sources_;
  std::list<Fd> lifelines_;
  std::array<File, 2> files_;
  Fd turns_;
  std::string command_output_;
  bool is_preparing_ = false;
  bool is_checking_ = false;
  std::optional<protocol::disk::FileError> trouble_;
  bool has_ended_ = false;
};

}  // namespace tidelock::launch
