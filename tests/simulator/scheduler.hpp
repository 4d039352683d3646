// Simulated time and chance. A run depends on nothing else, so a seed replays exactly.
#pragma once

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <functional>
#include <random>
#include <stdexcept>
#include <vector>

#include "base/ids.hpp"

namespace tidelock::simulator {

inline constexpr Time kForever = 1000h;

inline double seconds(Time time) { return std::chrono::duration<double>(time).count(); }

// The standard distributions are avoided, because they differ between libraries.
class Random {
 public:
  explicit Random(std::uint64_t seed) : bits_(seed) {}

  std::uint64_t below(std::uint64_t limit) { return bits_() % limit; }
  bool chance(double probability) {
    return static_cast<double>(below(1 << 30)) < probability * (1 << 30);
  }
  Time between(Time low, Time high) { return low + Time(below((high - low).count() + 1)); }

  template <class T>
  T pick(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }

 private:
  std::mt19937_64 bits_;
};

// A broken promise.
struct Violation : std::runtime_error {
  using std::runtime_error::runtime_error;
};

template <class... Arguments>
void require(bool holds, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (!holds) throw Violation(fmt::format(format, std::forward<Arguments>(arguments)...));
}

class Scheduler {
 public:
  using Task = std::function<void()>;

  explicit Scheduler(bool verbose) : verbose_(verbose) {}

  Time now() const { return now_; }
  // Of every step so far. Two runs that agree on it did the same things at the same times.
  std::uint64_t fingerprint() const { return fingerprint_; }

  void at(Time when, Task task) {
    events_.push_back({std::max(when, now_), ++scheduled_, std::move(task)});
    std::push_heap(events_.begin(), events_.end(), later);
  }
  void after(Time delay, Task task) { at(now_ + delay, std::move(task)); }

  // Runs the next task, unless there is none before `limit`.
  bool step(Time limit) {
    if (events_.empty() || events_.front().when > limit) return false;
    std::pop_heap(events_.begin(), events_.end(), later);
    const Event event = std::move(events_.back());
    events_.pop_back();
    now_ = event.when;
    fingerprint_ = (fingerprint_ ^ now_.count() ^ event.order) * 0x100000001b3;
    event.task();
    return true;
  }

  template <class... Arguments>
  void trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!verbose_) return;
    fmt::print("{:10.6f} {}\n", seconds(now_),
               fmt::format(format, std::forward<Arguments>(arguments)...));
  }

 private:
  struct Event {
    Time when;
    std::uint64_t order;
    Task task;
  };
  static constexpr auto later = [](const Event& a, const Event& b) {
    return std::pair(a.when, a.order) > std::pair(b.when, b.order);
  };

  const bool verbose_;
  std::vector<Event> events_;
  Time now_{};
  std::uint64_t scheduled_ = 0;
  std::uint64_t fingerprint_ = 0;
};

}  // namespace tidelock::simulator
