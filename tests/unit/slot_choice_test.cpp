#include "protocol/cluster/slot_choice.hpp"

#include <gtest/gtest.h>

#include <set>

namespace tidelock::protocol::cluster {
namespace {

using Machines = std::vector<MachineId>;

Room room(MachineId machine, std::uint32_t slots, bool is_slow = false, bool has_group = false) {
  return {{{machine, SlotId{0}, slots}}, is_slow, has_group};
}

// Where a world goes if it has no rival.
Machines homes(const std::vector<Room>& rooms, std::uint32_t size, std::uint64_t token = 1) {
  Machines found;
  for_each_place({.slots = choose_slots(rooms, size, token)}, [&](Place place) {
    if (found.size() < size) found.push_back(place.machine);
  });
  return found;
}

TEST(SlotChoice, GivesAllOrNone) {
  EXPECT_EQ(homes({room(0, 1), room(1, 2)}, 3), (Machines{1, 1, 0}));
  EXPECT_EQ(homes({room(0, 1), room(1, 2)}, 4), Machines{});
}

TEST(SlotChoice, TakesTheGroupsMachinesLateAndSlowOnesLast) {
  EXPECT_EQ(homes({room(0, 9, true), room(1, 2, false, true), room(2, 1)}, 4),
            (Machines{2, 1, 1, 0}));
}

TEST(SlotChoice, TakesMachinesLaterTheMoreOftenTheyWereSlow) {
  std::vector rooms{room(0, 3), room(1, 2), room(2, 1), room(3, 9, true)};
  rooms[0].times_slow = 2;
  rooms[1].times_slow = rooms[3].times_slow = 1;
  EXPECT_EQ(homes(rooms, 7), (Machines{2, 1, 1, 0, 0, 0, 3}));
}

TEST(SlotChoice, RivalsBeginOnDifferentMachinesAndListFewSpares) {
  std::vector<Room> rooms(100);
  for (MachineId machine = 0; machine < rooms.size(); ++machine) rooms[machine] = room(machine, 1);
  std::set<MachineId> firsts;
  for (std::uint64_t token = 1; token <= 20; ++token) {
    firsts.insert(homes(rooms, 1, token).at(0));
    EXPECT_EQ(choose_slots(rooms, 1, token).size(), 4);
  }
  EXPECT_GE(firsts.size(), 15);
}

}  // namespace
}  // namespace tidelock::protocol::cluster
