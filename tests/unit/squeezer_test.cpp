#include "protocol/link/squeezer.hpp"

#include <gtest/gtest.h>

namespace tidelock::protocol {
namespace {

constexpr std::size_t kStrip = 32 * 1024;
constexpr std::uint64_t kSlow = 100'000'000;
constexpr std::uint64_t kFast = 2'000'000'000;

struct SqueezerTest : testing::Test {
  // A strip leaves in each tick, and shrinks to `share`. Returns how many were tried.
  int tries_in(int ticks, std::uint64_t rate, double share) {
    int tries = 0;
    for (; ticks > 0; --ticks, now += 20ms) {
      if (squeezer.should_try(kStrip)) {
        squeezer.note_try(kStrip, static_cast<std::size_t>(share * kStrip));
        ++tries;
      }
      if (squeezer.wants_rate()) squeezer.note_rate(rate, now);
    }
    return tries;
  }

  Squeezer squeezer;
  Time now{};
};

TEST_F(SqueezerTest, CompressesOnASlowPathOnceThatIsKnown) {
  EXPECT_EQ(tries_in(Squeezer::kLeastSamples, kSlow, 0.6), 0);
  tries_in(1, kSlow, 0.6);
  EXPECT_EQ(tries_in(1000, kSlow, 0.6), 1000);
  EXPECT_FALSE(squeezer.should_try(Squeezer::kLeastBytes - 8));
}

TEST_F(SqueezerTest, LeavesAFastPathAloneEvenIfMostSamplesAreLow) {
  for (int i = 0; i < 100; ++i) EXPECT_EQ(tries_in(1, kFast, 0.1) + tries_in(50, kSlow, 0.1), 0);
}

TEST_F(SqueezerTest, ShortOperationsAloneDoNotMakeAPathSeemSlow) {
  EXPECT_FALSE(squeezer.is_path_slow(Squeezer::kLeastBytes - 8));
  EXPECT_FALSE(squeezer.wants_rate());
}

TEST_F(SqueezerTest, FollowsAPathThatChanges) {
  tries_in(1000, kSlow, 0.5);
  EXPECT_LE(tries_in(1000, kFast, 0.5), 1);
  EXPECT_GE(tries_in(1000, kSlow, 0.5), 1000 - 2 * Squeezer::kRateMemory / 20ms - 1);
}

TEST_F(SqueezerTest, SeldomTriesWhatSavesTooLittleButComesBack) {
  EXPECT_LT(tries_in(10000, kSlow, 1), 100);
  EXPECT_LT(tries_in(10000, 4 * kSlow, 0.7), 100);
  EXPECT_GT(tries_in(10000, 4 * kSlow, 0.5), 8900);
}

}  // namespace
}  // namespace tidelock::protocol
