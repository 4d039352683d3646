// The file of --events. If it is stuck or full, that costs records and never the job.
#pragma once

#include <memory>

#include "launch/watch/console.hpp"

namespace tidelock::launch {

// `flags` are added to open()'s. Empty for an empty path. Throws UserError.
Fd open_events_file(const std::string& path, int flags = 0);

class EventLog {
 public:
  EventLog(Fd file, std::string path, Console& console);
  // Gives a stuck file only a moment.
  ~EventLog();

  void append(std::string line);
  // Says, once, if records have been lost.
  void check();

 private:
  struct Sink {
    Fd file;
    std::atomic<int> error = 0;
    Writer writer{[this](int fd, std::string_view text) { write(fd, text); }};

    void write(int fd, std::string_view text);
  };

  void complain(std::string_view why);

  std::unique_ptr<Sink> sink_ = std::make_unique<Sink>();
  std::string path_;
  Console& console_;
  bool complained_ = false;
};

}  // namespace tidelock::launch
