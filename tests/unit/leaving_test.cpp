// Which teams leave draining and slow machines.
#include "protocol/ensemble/leaving.hpp"

#include <gtest/gtest.h>

namespace tidelock::protocol::ensemble {
namespace {

using Cause = Slowness::Cause;
using Numbers = std::vector<std::uint32_t>;

MachineHealth losing(std::uint32_t thousandths, std::uint32_t typical = 0) {
  return {.slowness = {Cause::kOtherWork, thousandths, typical}};
}

const MachineHealth kGood;
const MachineHealth kDraining{.draining = true};

// Each team is given by the machines of its ranks.
Numbers movers(const std::vector<std::vector<MachineHealth>>& teams, std::uint64_t free) {
  std::vector<Leaver> leavers;
  for (std::uint32_t number = 0; number < teams.size(); ++number) {
    leavers.push_back({.world = WorldId{number}});
    for (const MachineHealth& machine : teams[number]) leavers.back().count_rank_on(machine);
  }
  Numbers numbers;
  for (const WorldId world : deal_room(leavers, free)) numbers.push_back(number_of(world));
  return numbers;
}

TEST(Leaving, TheWorstMachinesTeamsGetRoomFirst) {
  const MachineHealth bad_link{.slowness = {Cause::kLoss, 50, 0}};
  const std::vector<std::vector<MachineHealth>> teams = {
      {kGood, kGood},       {losing(900, 500), kGood}, {losing(500), kGood},
      {kGood, losing(800)}, {bad_link, kGood},         {kGood, kDraining}};
  EXPECT_EQ(movers(teams, 0), Numbers{});
  EXPECT_EQ(movers(teams, 1), (Numbers{5}));
  EXPECT_EQ(movers(teams, 2), (Numbers{4, 5}));
  EXPECT_EQ(movers(teams, 3), (Numbers{3, 4, 5}));
  EXPECT_EQ(movers(teams, 4), (Numbers{2, 3, 4, 5}));
  EXPECT_EQ(movers(teams, 100), (Numbers{1, 2, 3, 4, 5}));
}

TEST(Leaving, ATeamCountsAsItsWorstMachineAndMovesWholeOrNotAtAll) {
  const std::vector<std::vector<MachineHealth>> teams = {{losing(600), kGood},
                                                         {losing(700), losing(400)}};
  EXPECT_EQ(movers(teams, 2), (Numbers{1}));
  EXPECT_EQ(movers(teams, 1), (Numbers{0}));
}

// Every machine must come to the same answer.
TEST(Leaving, EqualTeamsGetRoomInTheOrderOfTheirWorlds) {
  const std::vector<std::vector<MachineHealth>> teams(40, {losing(500)});
  EXPECT_EQ(movers(teams, 3), (Numbers{0, 1, 2}));
}

// A move of little state costs 4 s, and must save half as much again.
TEST(Leaving, ATeamThatIsAboutToFinishStays) {
  EXPECT_TRUE(stays_to_finish(11, losing(500), 0));
  EXPECT_FALSE(stays_to_finish(13, losing(500), 0));
  EXPECT_FALSE(stays_to_finish(11, losing(900), 0));
  EXPECT_TRUE(stays_to_finish(41, losing(500), 2'000'000'000));
  EXPECT_FALSE(stays_to_finish(43, losing(500), 2'000'000'000));
  EXPECT_TRUE(stays_to_finish(11, kGood, 0));  // a machine that is only crowded
  EXPECT_FALSE(stays_to_finish(13, kGood, 0));
}

TEST(Leaving, NoTeamStaysOnADrainingMachineOrWithNoEndInSight) {
  EXPECT_FALSE(stays_to_finish(0.1, kDraining, 0));
  EXPECT_FALSE(stays_to_finish(std::nullopt, losing(500), 0));
}

}  // namespace
}  // namespace tidelock::protocol::ensemble
