#include "engine/workers/rounds.hpp"

#include <gtest/gtest.h>

#include <array>

namespace tidelock::engine {
namespace {

struct RoundsTest : testing::Test {
  // In one period of 128 ms, each of the first `ranks` begins so many waits.
  Time after(std::size_t ranks, std::uint32_t each) {
    for (std::size_t i = 0; i < ranks; ++i) waits[i] += each;
    now += Rounds::kPeriodPerRank * std::ssize(waits);
    rounds.update(now, waits.size(), [&](std::size_t i) { return waits[i]; });
    return rounds.length();
  }

  Rounds rounds;
  std::array<std::uint32_t, 64> waits{};
  Time now{};
};

TEST_F(RoundsTest, AreAnEighthOfTheTimeFromOneWaitToTheNext) {
  EXPECT_EQ(after(64, 8), 2ms);
  EXPECT_EQ(after(32, 8), 4ms);
  EXPECT_EQ(after(64, 1), Rounds::kLongest);
}

TEST_F(RoundsTest, EndTogetherOnAllCoresWheneverTheyBegan) {
  after(64, 1);
  EXPECT_EQ(Rounds::end_of(rounds.beat(), 48ms), 72ms);
  EXPECT_EQ(Rounds::end_of(rounds.beat(), 71ms), 72ms);
}

TEST_F(RoundsTest, AreNotRunForBriefWaitsOrOnAnIdleCore) {
  EXPECT_EQ(after(64, 1000), 0s);
  EXPECT_EQ(after(4, 1), 0s);
  EXPECT_EQ(after(0, 0), 0s);
}

TEST_F(RoundsTest, OutlastNonsenseAndCountsThatWrap) {
  EXPECT_EQ(after(64, UINT32_MAX - 3), 0s);
  EXPECT_EQ(after(64, 8), 2ms);
}

}  // namespace
}  // namespace tidelock::engine
