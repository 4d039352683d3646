// Where attempts go, against a search of every set of machines.
#include <gtest/gtest.h>

#include <bit>
#include <random>
#include <set>

#include "protocol/ensemble/placement.hpp"

namespace tidelock::protocol::ensemble {
namespace {

using Counts = std::vector<std::uint32_t>;
constexpr std::uint32_t kSlots = 8;

std::vector<MachineOffer> offers_of(const Counts& free) {
  std::vector<MachineOffer> offers(free.size(), {.slots = kSlots});
  for (MachineId id = 0; id < free.size(); ++id) {
    for (std::uint32_t slot = 0; slot < free[id]; ++slot)
      offers[id].free.push_back({id, SlotId{slot}, 1});
  }
  return offers;
}

Counts take(std::vector<MachineOffer>& offers, std::uint32_t count, bool may_use_slow = true) {
  Counts taken(offers.size());
  for (const SlotRun& run : take_slots(offers, count, may_use_slow))
    taken[run.machine] += run.count;
  return taken;
}

// Zero if no set has enough.
int fewest_machines(const Counts& free, std::uint32_t count) {
  std::set<int> sizes;
  for (unsigned set = 0; set < 1U << free.size(); ++set) {
    std::uint32_t sum = 0;
    for (std::size_t id = 0; id < free.size(); ++id) sum += (set >> id & 1) * free[id];
    if (sum >= count) sizes.insert(std::popcount(set));
  }
  return sizes.empty() ? 0 : *sizes.begin();
}

TEST(EnsemblePlacement, TakesEachSlotOnceOnTheFewestMachines) {
  std::mt19937 random(1);
  for (int i = 0; i < 1000; ++i) {
    Counts free(1 + random() % 6);
    for (std::uint32_t& each : free) each = random() % (kSlots + 1);
    const std::uint32_t count = 1 + random() % 20;
    std::vector<MachineOffer> offers = offers_of(free);
    std::set<Place> used;
    for (int fewest = 1; fewest != 0;) {
      fewest = fewest_machines(free, count);
      std::set<MachineId> machines;
      const std::size_t before = used.size();
      for_each_place({.slots = take_slots(offers, count, true)}, [&](Place place) {
        used.insert(place);
        machines.insert(place.machine);
        ASSERT_GT(free[place.machine]--, 0);
      });
      ASSERT_EQ(machines.size(), fewest);
      ASSERT_EQ(used.size() - before, fewest == 0 ? 0 : count);
    }
  }
}

TEST(EnsemblePlacement, PrefersPartlyUsedMachines) {
  std::vector<MachineOffer> offers = offers_of({8, 6, 8, 4, 1});
  EXPECT_EQ(take(offers, 3), Counts({0, 0, 0, 3, 0}));
  EXPECT_EQ(take(offers, 12), Counts({6, 6, 0, 0, 0}));
}

TEST(EnsemblePlacement, ASlowMachineGivesOnlyWhatTheOthersLack) {
  std::vector<MachineOffer> offers = offers_of({8, 3, 3});
  offers[0].state = MachineOffer::State::kSlow;
  EXPECT_EQ(take(offers, 4), Counts({0, 3, 1}));
  EXPECT_EQ(take(offers, 4, false), Counts({0, 0, 0}));
  EXPECT_EQ(take(offers, 4), Counts({2, 0, 2}));
}

}  // namespace
}  // namespace tidelock::protocol::ensemble
