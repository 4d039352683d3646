// What counts against a link that cannot carry epochs, and what is only work.
#include "protocol/link/stuck_clock.hpp"

#include <gtest/gtest.h>

#include "protocol/timing.hpp"

namespace tidelock::protocol {
namespace {

struct Path {
  std::uint64_t bytes_a_second = 0;
  bool answers_late = false;  // twice a second
  bool crowded = false;
  bool reconnects = false;  // every 2 s
};

// For how long a link that is probed at 0 s has been stuck at `end`.
Time stuck_for(Time end, const Path& path) {
  StuckClock clock;
  clock.probed(0s);
  for (Time now = 250ms; now <= end; now += 250ms) {
    if (path.answers_late && now % 500ms == 0s) clock.answered_late(now, path.crowded);
    if (path.reconnects && now % 2s == 0s) clock.connected(now, false);
    clock.moved(path.bytes_a_second / 4, now);
  }
  return end - clock.since().value_or(end);
}

TEST(StuckClock, RunsWhileAnswersAreLate) {
  EXPECT_EQ(stuck_for(10s, {.answers_late = true}), 10s);
}

TEST(StuckClock, StandsStillWhileAProbeWaitsBehindBytes) {
  EXPECT_EQ(stuck_for(600s, {.bytes_a_second = 10'000}), 0s);
}

TEST(StuckClock, RunsWhileLateAnswersGetPastATrickle) {
  EXPECT_GT(stuck_for(10s, {.bytes_a_second = 10'000, .answers_late = true}), timing::kStallLimit);
  EXPECT_EQ(stuck_for(60s, {.bytes_a_second = 100'000, .answers_late = true}), 0s);
}

TEST(StuckClock, RunsWhileNewConnectionsCarryTheSameBytesAgain) {
  EXPECT_GT(stuck_for(16s, {.bytes_a_second = 100'000, .reconnects = true}), timing::kStallLimit);
}

TEST(StuckClock, WaitsForACrowdedMachineButNotForEver) {
  const Path crowded{.answers_late = true, .crowded = true};
  EXPECT_EQ(stuck_for(15s, crowded), 0s);
  EXPECT_GE(stuck_for(timing::kLongestCrowding + timing::kStallLimit, crowded),
            timing::kStallLimit);
}

TEST(StuckClock, IsStoppedByOneAnswerAfterAShortWait) {
  StuckClock clock;
  clock.probed(1s);
  clock.answered_in_time(1600ms, false);
  EXPECT_FALSE(clock.since());
}

TEST(StuckClock, IsStoppedOnlyBySeveralAnswersInARowAfterALongWait) {
  StuckClock clock;
  clock.probed(1s);
  for (const Time now : {3000ms, 3020ms, 3040ms, 5000ms, 5020ms, 5040ms}) {
    clock.answered_in_time(now, false);
    EXPECT_EQ(clock.since(), 1s);
  }
  clock.answered_in_time(5060ms, false);
  EXPECT_FALSE(clock.since());
}

TEST(StuckClock, IsStoppedByOneAnswerAfterALongWaitThatBytesExplain) {
  StuckClock clock;
  clock.probed(1s);
  clock.moved(30'000, 2400ms);
  clock.answered_in_time(2500ms, false);
  EXPECT_FALSE(clock.since());
}

TEST(PathLoad, IsFullOnlyWhileBulkMoves) {
  PathLoad trickle;
  PathLoad bulk;
  for (Time now = 250ms; now <= 60s; now += 250ms) {
    trickle.carried(10'000, now);
    bulk.carried(50'000, now);
    EXPECT_FALSE(trickle.is_full(now));
    EXPECT_TRUE(bulk.is_full(now) || now < 1s);
  }
  EXPECT_FALSE(bulk.is_full(63s));
}

}  // namespace
}  // namespace tidelock::protocol
