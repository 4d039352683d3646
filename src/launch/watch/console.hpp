// Where ranks' output and Tidelock's own lines end up. A thread does the writing, so that a reader
// who has stopped reading holds up no signal and no verdict.
#pragma once

#include "base/fd.hpp"
#include "launch/plan/plan.hpp"
#include "launch/watch/spool.hpp"
#include "launch/watch/writer.hpp"

namespace tidelock::launch {

class Console {
 public:
  // Output that a standard descriptor will not take goes to `spool`, if there is one.
  explicit Console(bool label, Spool* spool = nullptr);
  void fall_back_on(Spool& spool) { spool_ = &spool; }  // from now on

  // `stream` is STDOUT_FILENO or STDERR_FILENO.
  void rank_output(Rank rank, int stream, std::string_view text);
  void say(std::string_view line);
  // If standard error is a terminal, this stays as its last line until it is replaced.
  void show_progress(const std::string& text);

  bool idle() const { return writer_.idle(); }
  const Writer& writer() const { return writer_; }
  // The errno of a write that failed, or 0.
  int error() const { return error_; }
  // The same, for output that no spool file took either.
  int spool_error() const { return spool_error_; }

 private:
  void put(int stream, std::optional<Rank> author, std::string_view label, std::string_view text);
  void write_piece(int stream, std::string_view rest);

  bool label_;
  std::atomic<Spool*> spool_;
  std::array<std::optional<Rank>, 3> unfinished_line_;  // by stream
  bool streams_merged_;
  std::string progress_;
  std::atomic<int> error_ = 0;
  std::atomic<int> spool_error_ = 0;
  Writer writer_;
};

}  // namespace tidelock::launch
