// When a machine is found silent after the shared clock has jumped.
#include "protocol/cluster/detector.hpp"

#include <gtest/gtest.h>

#include "protocol/cluster/stalls.hpp"

namespace tidelock::protocol::cluster {
namespace {

// m0 and m1 talk for 5 s, and then m1 falls silent. After `delay`, m0 sleeps for `slept`, and then
// hears from m2, whose clock is 3 s ahead. Returns how long m0 takes to suspect m1.
Time time_to_suspect(Time delay, Time slept) {
  Time now{};
  std::array ours{Detector(3, 0, now), Detector(3, 1, now)};
  for (; now < 5s; now += 20ms) {
    for (MachineId id = 0; id < 2; ++id) {
      Heartbeat heartbeat;
      ours[id].describe(heartbeat, 1 - id, now);
      ours[1 - id].receive(id, heartbeat, now);
      ours[id].tick(now);
    }
  }
  const Time fell_silent = now;
  for (; now < fell_silent + delay; now += 20ms) ours[0].tick(now);
  if (slept > 0s) ours[0].woke(slept, now);
  Heartbeat ahead;
  Detector(3, 2, 0s).describe(ahead, 0, now + 3s);
  ours[0].receive(2, ahead, now);
  for (; !ours[0].silent()[1] && now < 20s; now += 20ms) ours[0].tick(now);
  return now - fell_silent;
}

TEST(Detector, AJumpFromAcrossAHealedCutAgesNobodyOnThisSide) {
  EXPECT_GT(time_to_suspect(0s, 0s), timing::kSilenceLimit - 200ms);
  EXPECT_LT(time_to_suspect(0s, 0s), timing::kSilenceLimit + 200ms);
}

TEST(Detector, AJumpFromAcrossAHealedCutDelaysNoSuspicion) {
  EXPECT_LT(time_to_suspect(3300ms, 0s), timing::kSilenceLimit + 200ms);
}

TEST(Detector, ABriefPauseExplainsOnlyItsShareOfAJump) {
  EXPECT_GT(time_to_suspect(0s, 100ms), timing::kSilenceLimit - 300ms);
  EXPECT_LT(time_to_suspect(3100ms, 100ms), timing::kSilenceLimit + 200ms);
}

TEST(Detector, AMachineThatStoodStillFromItsStartBlamesNobodyForOldEchoes) {
  Detector ours(2, 0, 0s);
  Detector theirs(2, 1, 0s);
  Heartbeat heartbeat;
  ours.describe(heartbeat, 1, 0s);
  theirs.receive(0, heartbeat, 0s);
  theirs.describe(heartbeat, 0, 4400ms);
  ours.receive(1, heartbeat, 20ms);
  EXPECT_FALSE(ours.tick(40ms));
}

// Others that never found it silent would spare it in every ballot.
TEST(Detector, AMachineThatIsHeardTooLateToReviveItIsComplainedOf) {
  for (const bool is_heard : {true, false}) {
    Detector ours(2, 0, 0s);
    const Job job{.machines = {{}, {}}, .expel_after = 5s};
    const Directory directory(job);
    const Stalls stalls(directory, 0, ours);
    for (Time now = 0s; now < 15s; now += 20ms) {
      if (is_heard && now > 5s) {
        Heartbeat late;
        Detector(2, 1, 0s).describe(late, 0, now - 3s);
        late.echo = static_cast<Beat>(Time(late.clock_ns) / kBeat);
        ours.receive(1, late, now);
      }
      ours.tick(now);
    }
    EXPECT_TRUE(ours.silent()[1]);
    EXPECT_EQ(stalls.stalled(1, 0s, 15s).has_value(), is_heard);
  }
}

// m1 is cut off after one round trip with m0, which stands still for 3 s before it takes note.
TEST(Detector, AFirstRoundTripFromBeforeAPauseDelaysNoSuspicion) {
  Detector ours(3, 0, 0s);
  Detector theirs(3, 2, 0s);
  Heartbeat heartbeat;
  theirs.describe(heartbeat, 0, 3s);
  ours.receive(2, heartbeat, 20ms);
  ours.heard_directly(1, 20ms);
  ours.describe(heartbeat, 2, 20ms);
  theirs.receive(0, heartbeat, 3s);
  theirs.tick(timing::kSilenceLimit + 100ms);
  EXPECT_TRUE(theirs.silent()[1]);
}

TEST(Detector, AJumpOnWakingCountsTowardsASilence) { EXPECT_LT(time_to_suspect(0s, 3s), 1200ms); }

}  // namespace
}  // namespace tidelock::protocol::cluster
