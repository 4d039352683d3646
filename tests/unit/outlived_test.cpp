#include "protocol/cluster/outlived.hpp"

#include <gtest/gtest.h>

namespace tidelock::protocol::cluster {
namespace {

const MachineSet kNone(1000);

MachineSet only(MachineId machine) { return MachineSet(kNone).set(machine); }

OutlivedLosses merged(const OutlivedLosses& one, const OutlivedLosses& other) {
  OutlivedLosses forward = one;
  OutlivedLosses backward = other;
  merge(forward, other);
  merge(backward, one);
  EXPECT_TRUE(forward == backward);
  return forward;
}

bool covers(const OutlivedLosses& outlived, const Losses& losses) {
  return checked_against(outlived, losses).lacking.none();
}

TEST(Outlived, SurvivorsCoverWhatEachKnewAndNoMore) {
  const OutlivedLosses both = merged(outlive({{{3, 2}}, only(900)}, only(900)),
                                     outlive({{{3, 1}, {500, 1}}, kNone}, kNone));
  EXPECT_TRUE(covers(both, {{{3, 2}, {500, 1}, {900, 4}}, only(900)}));
  EXPECT_FALSE(covers(both, {{{3, 3}}, kNone}));
  EXPECT_FALSE(covers(both, {{{7, 1}}, kNone}));
  EXPECT_FALSE(covers(both, {{}, only(901)}));
}

TEST(Outlived, SurvivorsCoverLossesOnAnyTwoMachines) {
  for (MachineId other = 4; other < kNone.size(); ++other) {
    const OutlivedLosses both =
        merged(outlive({{{3, 1}}, kNone}, kNone), outlive({{{other, 1}}, kNone}, kNone));
    EXPECT_TRUE(covers(both, {{{3, 1}, {other, 1}}, kNone})) << other;
    EXPECT_FALSE(covers(both, {{{3, 2}}, kNone})) << other;
  }
}

TEST(Outlived, AFinalMachineLeavesNoCountBehind) {
  const OutlivedLosses later = outlive({{{3, 1}}, only(900)}, only(900));
  EXPECT_TRUE(merged(outlive({{{900, UINT32_MAX}}, kNone}, kNone), later) == later);
}

TEST(Outlived, FitsAPacketAfterDozensOfDeathsOnEachOf1000Machines) {
  Losses losses{{}, kNone};
  for (MachineId machine = 0; machine < kNone.size(); ++machine) {
    losses.failed_ranks[machine] = machine % 61;
    losses.machines[machine] = machine % 7 == 0;
  }
  const WorldProgress progress{.finalized = losses.machines,
                               .ended = losses.machines,
                               .outlived = outlive(losses, losses.machines)};
  EXPECT_LE(encode(Datagram{.progress = progress}).size(), kLargestPayload);
}

TEST(Outlived, ALossThatOneMachineFoundCountsUntilASurvivorKnewOfIt) {
  const Losses one{{{3, 1}}, kNone};
  const Losses two{{{3, 2}}, kNone};
  const OutlivedLosses lacking = checked_against(outlive(one, kNone), two);
  EXPECT_FALSE(covers(merged(lacking, outlive(one, kNone)), one));
  EXPECT_TRUE(covers(merged(lacking, outlive(two, kNone)), two));
}

}  // namespace
}  // namespace tidelock::protocol::cluster
