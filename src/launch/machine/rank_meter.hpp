// Turns one rank's own account, and what the kernel has counted for it, into time by kind.
#pragma once

#include "base/kernel_times.hpp"
#include "launch/watch/time_spent.hpp"
#include "wire/time_account.hpp"

namespace tidelock::launch {

class RankMeter {
 public:
  // What lay between two readings.
  struct Span {
    Time length{};
    Spent spent;
    Rank awaited = kMostRanks;
    double awaited_seconds = 0;
    std::uint64_t steps = 0;
    Time on_core{};  // of all its threads
  };

  // A rank that takes the place of a lost one is recovering until it calls MPI_Init.
  RankMeter(Time now, bool is_replacement) : began_(now), is_replacement_(is_replacement) {
    last_.at = now;
  }

  void follow(pid_t process);
  Span read(const wire::TimeAccount& account, Time now);

 private:
  struct Reading {
    Time at{};
    std::array<Time, wire::kUses> spent{};
    Time polled_in_vain{};
    Time for_awaited{};
    std::uint64_t steps = 0;
    ThreadTimes thread;
    Time on_core{};
  };

  Reading take_reading(const wire::TimeAccount& account, Time now) const;

  Time began_;
  bool is_replacement_;
  pid_t process_ = 0;
  std::string folder_;
  Reading last_;
};

}  // namespace tidelock::launch
