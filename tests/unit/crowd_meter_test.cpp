// When a machine begins and ceases to call itself crowded.
#include "protocol/data/crowd_meter.hpp"

#include <gtest/gtest.h>

namespace tidelock::protocol {
namespace {

struct Crowd : testing::Test {
  // Lets a window pass, in which each sender had one burst under way.
  bool crowded_after(int senders) {
    for (int i = 0; i < senders; ++i) meter.note_burst(100, timing::kCrowdWindow, true);
    meter.tick(now += timing::kCrowdWindow);
    return meter.is_crowded();
  }

  CrowdMeter meter;
  Time now{};
};

TEST_F(Crowd, SingleRushesAreNone) {
  for (const int senders : {100, 0, 100, 0}) EXPECT_FALSE(crowded_after(senders));
}

TEST_F(Crowd, OutlastsALullButNotALongCalm) {
  EXPECT_FALSE(crowded_after(100));
  EXPECT_TRUE(crowded_after(100));
  for (const int senders : {0, 0, 0, 100}) EXPECT_TRUE(crowded_after(senders));
  for (Time calm = timing::kCrowdWindow; calm < timing::kCrowdMemory; calm += timing::kCrowdWindow)
    EXPECT_TRUE(crowded_after(0));
  EXPECT_FALSE(crowded_after(0));
}

}  // namespace
}  // namespace tidelock::protocol
