// When offers meet, and for how long a save is expected to help.
#include <gtest/gtest.h>

#include "mpi/state/outlook.hpp"

namespace tidelock::mpi::state {
namespace {

TEST(StateOutlook, SlowStepsMeetLessOftenButWithinTwoSeconds) {
  EXPECT_EQ(next_stride(100, 1s, 600s), 102);
  EXPECT_EQ(next_stride(2, 900ms, 600s), 4);
  EXPECT_EQ(next_stride(1, 900ms, 600s), 2);
  EXPECT_EQ(next_stride(1, 1100ms, 600s), 1);
  EXPECT_EQ(next_stride(4, 40s, 600s), 1);
}

TEST(StateOutlook, MeetsWithinTheIntervalAndGrowsSlowly) {
  EXPECT_EQ(next_stride(4, 1s, 500ms), 2);
  EXPECT_EQ(next_stride(4, 1s, 0s), 1);
  EXPECT_EQ(next_stride(10, 0s, 600s), 80);
}

TEST(StateOutlook, SlowStepsMeetWhenASaveIsDue) {
  EXPECT_EQ(next_stride(4, 2s, longest_gap(3s, 0s)), 4);
  EXPECT_EQ(next_stride(4, 2s, longest_gap(3s, 2s)), 2);
  EXPECT_EQ(next_stride(4, 2s, longest_gap(600s, 599s)), 2);
  EXPECT_EQ(longest_gap(100ms, 40ms), 100ms);
}

TEST(StateOutlook, ASaveHelpsOnlyFromWhenItIsSafeUntilTheEnd) {
  EXPECT_EQ((Outlook{100s, 3, 20s, 6e9}.useful()), 280s);
  EXPECT_EQ((Outlook{100s, 0.125, 20s, 6e9}.useful()), 0s);
}

TEST(StateOutlook, GuessesTheEndAndTheTimeUntilSafe) {
  EXPECT_EQ((Outlook{.age = 90s, .machine_bytes = 6e9}.useful()), 0s);
  EXPECT_EQ((Outlook{.age = 250s, .machine_bytes = 6e9}.useful()), 150s);
}

}  // namespace
}  // namespace tidelock::mpi::state
