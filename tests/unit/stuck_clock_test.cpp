// What counts against a link that cannot carry epochs. full_path_test.cpp has what is only work.
#include "protocol/link/stuck_clock.hpp"

#include <gtest/gtest.h>

#include "protocol/timing.hpp"

namespace tidelock::protocol {
namespace {

struct Path {
  bool answers_late = false;  // twice a second
  bool crowded = false;
};

// For how long a link that is probed at 0 s has been stuck at `end`.
Time stuck_for(Time end, const Path& path) {
  StuckClock clock;
  clock.probed(0s);
  for (Time now = 250ms; now <= end; now += 250ms) {
    if (path.answers_late && now % 500ms == 0s) clock.answered_late(now, path.crowded);
  }
  return end - clock.since().value_or(end);
}

TEST(StuckClock, RunsWhileAnswersAreLate) {
  EXPECT_EQ(stuck_for(10s, {.answers_late = true}), 10s);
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

TEST(StuckClock, IsStoppedByOneAnswerAfterALongWaitThatWorkExplains) {
  StuckClock clock;
  clock.probed(1s);
  clock.excuse_by_work(2400ms);
  clock.answered_in_time(2500ms, false);
  EXPECT_FALSE(clock.since());
}

}  // namespace
}  // namespace tidelock::protocol
