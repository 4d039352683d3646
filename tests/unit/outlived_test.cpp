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
  return std::ranges::none_of(checked_against(outlived, losses).shares,
                              &OutlivedLosses::Share::lacks_one);
}

TEST(Outlived, SurvivorsCoverWhatEachKnewAndNoMore) {
  const OutlivedLosses both = merged(outlive({{{3, 2}}, only(900)}, only(900)),
                                     outlive({{{3, 1}, {500, 1}}, kNone}, kNone));
  EXPECT_TRUE(covers(both, {{{3, 2}, {500, 1}, {900, 4}}, only(900)}));
  EXPECT_FALSE(covers(both, {{{3, 3}}, kNone}));
  EXPECT_FALSE(covers(both, {{{7, 1}}, kNone}));
  EXPECT_FALSE(covers(both, {{}, only(901)}));
}

// A known issue, which is run by its name.
TEST(Outlived, DISABLED_SurvivorsCoverLossesOnMachinesThatShareACount) {
  constexpr MachineId kTwin = 3 + OutlivedLosses::kShares;
  const OutlivedLosses both =
      merged(outlive({{{3, 1}}, kNone}, kNone), outlive({{{kTwin, 1}}, kNone}, kNone));
  EXPECT_TRUE(covers(both, {{{3, 1}, {kTwin, 1}}, kNone}));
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
