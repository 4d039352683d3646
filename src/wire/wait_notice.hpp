// What a rank has long been waiting for, posted in its mailbox for the people who watch the job.
// A reader may catch it half changed, so nothing else may depend on it.
#pragma once

#include <array>
#include <atomic>

#include "base/ids.hpp"

namespace tidelock::wire {

enum class Activity : std::uint32_t {
  kNone,
  kReceive,
  kSend,
  kCollective,
  kRequest,
  kSpare,
  kLock
};

struct WaitNotice {
  static constexpr std::size_t kMostRanks = 28;

  std::atomic<Time> waited;
  std::atomic<Activity> activity;
  std::atomic<std::uint32_t> count;  // 0 if any rank would do, or none can be named
  std::array<std::atomic<Rank>, kMostRanks> ranks;
};

}  // namespace tidelock::wire
