// How a rank's program ended, by its own word. The kernel tells that to the program's parent, which
// may be a script that drops it.
#pragma once

#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <optional>

namespace tidelock::wire {

// Its writers are safe in a signal handler.
class ExitRecord {
 public:
  // What stands from open() until the program says more, since nothing can record this death.
  static constexpr int kUnsaid = W_EXITCODE(0, SIGKILL);

  void open() { note(kUnsaid); }
  void note(int wait_status) { word_ = wait_status + 1; }
  // The process is about to become a program that keeps no record.
  void withdraw() { word_ = 0; }

  // For a process that has ended. Empty if it kept no record.
  std::optional<int> wait_status() const {
    const int word = word_;
    return word > 0 ? std::optional(word - 1) : std::nullopt;
  }

 private:
  std::atomic<int> word_;
};

}  // namespace tidelock::wire
