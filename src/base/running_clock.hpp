// Time in which this process has been running. Its own suspension must not look like another's.
#pragma once

#include <algorithm>
#include <atomic>
#include <functional>

#include "base/ids.hpp"

namespace tidelock {

class RunningClock {
 public:
  // A gap between two calls of advance() counts for at most `longest_step`.
  RunningClock(std::function<Time()> read, Time longest_step)
      : read_(std::move(read)),
        longest_step_(longest_step),
        left_out_(read_()),
        limit_(longest_step) {}

  // Any thread may call these.
  std::pair<Time, Time> real_and_running() const {
    while (true) {
      const Time limit = limit_.load();
      const Time left_out = left_out_.load();
      const Time real = read_();
      if (limit == limit_.load()) return {real, std::min(real - left_out, limit)};
    }
  }
  Time running() const { return real_and_running().second; }

  // From one thread at a time. Returns how long the process has just been suspended.
  Time advance() {
    const auto [real, running] = real_and_running();
    const Time slept = real - left_out_.load() - running;
    left_out_ = left_out_.load() + slept;
    limit_ = running + longest_step_;
    return slept;
  }

 private:
  std::function<Time()> read_;
  Time longest_step_;
  std::atomic<Time> left_out_;
  std::atomic<Time> limit_;  // of the running time, until the next advance()
};

}  // namespace tidelock
