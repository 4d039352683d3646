#include "engine/workers/short_steps.hpp"

#include <gtest/gtest.h>

#include <array>

namespace tidelock::engine {
namespace {

struct ShortStepsTest : testing::Test {
  // In one period, each of the first `ranks` makes so many calls, with so much work before each.
  bool after(std::size_t ranks, std::uint32_t calls, std::uint32_t work_us) {
    for (std::size_t i = 0; i < ranks; ++i) {
      samples[i].calls += calls;
      samples[i].worked_us += calls * work_us;
    }
    now += ShortSteps::kPeriodPerRank * std::ssize(samples);
    steps.update(now, samples.size(), [&](std::size_t i) { return samples[i]; });
    return steps.are_taken();
  }

  ShortSteps steps;
  std::array<ShortSteps::Sample, 4> samples;
  Time now{};
};

TEST_F(ShortStepsTest, NeedsWorkBetweenCallsAndABusyCore) {
  EXPECT_TRUE(after(4, 10, 300));
  EXPECT_FALSE(after(4, 300, 10));
  EXPECT_FALSE(after(1, 1, 300));
  EXPECT_FALSE(after(0, 0, 0));
}

TEST_F(ShortStepsTest, EndsWhileARankStaysOutsideMpi) {
  samples[3].is_waiting = false;
  EXPECT_TRUE(after(4, 10, 300));
  EXPECT_FALSE(after(3, 10, 300));
  EXPECT_TRUE(after(4, 10, 300));
}

TEST_F(ShortStepsTest, CountsMayWrap) {
  samples.fill({UINT32_MAX, UINT32_MAX});
  after(0, 0, 0);
  EXPECT_TRUE(after(4, 10, 300));
}

}  // namespace
}  // namespace tidelock::engine
