#include "protocol/ensemble/placement.hpp"

#include <algorithm>
#include <numeric>

namespace tidelock::protocol::ensemble {
namespace {

struct Candidate {
  MachineOffer* offer;
  std::uint32_t free;
};

using Candidates = std::vector<Candidate>;

std::uint32_t free_in(std::span<const Candidate> candidates) {
  return std::accumulate(candidates.begin(), candidates.end(), 0U,
                         [](std::uint32_t sum, const Candidate& each) { return sum + each.free; });
}

// The emptiest come first.
Candidates candidates_in(std::vector<MachineOffer>& offers, MachineOffer::State state) {
  Candidates candidates;
  for (MachineOffer& offer : offers) {
    if (offer.state != state || offer.free.empty()) continue;
    candidates.push_back({&offer, 0});
    for (const SlotRun& run : offer.free) candidates.back().free += run.count;
  }
  std::ranges::stable_sort(candidates, std::greater(), &Candidate::free);
  return candidates;
}

void take_from(std::vector<SlotRun>& free, std::uint32_t count, std::vector<SlotRun>& taken) {
  for (SlotRun& run : free) {
    const std::uint32_t part = std::min(count, run.count);
    if (part > 0) taken.push_back({run.machine, run.first, part});
    run = {run.machine, SlotId{number_of(run.first) + part}, run.count - part};
    count -= part;
  }
  std::erase_if(free, [](const SlotRun& run) { return run.count == 0; });
}

// Each step takes the best machine with which the emptiest of the others still suffice.
void take_from_fewest(Candidates candidates, std::uint32_t count, std::vector<SlotRun>& taken) {
  while (count > 0) {
    std::uint32_t lacking = count;  // after all but the last of the fewest machines
    for (auto each = candidates.begin(); each->free < lacking; ++each) lacking -= each->free;
    const auto best = std::ranges::min_element(candidates, {}, [&](const Candidate& each) {
      return std::tuple(each.free < lacking, each.free == each.offer->slots, each.free);
    });
    const std::uint32_t part = std::min(count, best->free);
    take_from(best->offer->free, part, taken);
    count -= part;
    candidates.erase(best);
  }
}

using Seats = std::vector<std::optional<Place>>;  // by rank

// Its own slot if that is free, or else another there.
std::optional<Place> take_near(Place home, std::vector<SlotRun>& free) {
  if (free.empty()) return std::nullopt;
  const auto own = std::ranges::find_if(free, [&](const SlotRun& run) {
    return number_of(home.slot) - number_of(run.first) < run.count;
  });
  const auto run = own != free.end() ? own : free.begin();
  const SlotId slot = own != free.end() ? home.slot : run->first;
  const std::uint32_t before = number_of(slot) - number_of(run->first);
  const SlotRun after{home.machine, SlotId{number_of(slot) + 1}, run->count - before - 1};
  run->count = before;
  free.insert(run + 1, after);
  std::erase_if(free, [](const SlotRun& each) { return each.count == 0; });
  return Place{home.machine, slot};
}

Seats take_homes(const std::vector<SlotRun>& homes, std::vector<MachineOffer>& offers) {
  Seats seats;
  for_each_place({.slots = homes}, [&](Place home) {
    seats.push_back(home.machine < offers.size() ? take_near(home, offers[home.machine].free)
                                                 : std::nullopt);
  });
  return seats;
}

void give_back(const Seats& seats, std::vector<MachineOffer>& offers) {
  for (const std::optional<Place>& seat : seats) {
    if (seat) add_place(offers[seat->machine].free, *seat);
  }
}

// Finds slots for those that have none. Returns all, or nothing.
std::vector<SlotRun> complete(const Seats& seats, std::vector<MachineOffer>& offers) {
  const auto lacking = static_cast<std::uint32_t>(
      std::ranges::count(seats, false, &std::optional<Place>::has_value));
  std::vector<Place> found;
  if (lacking > 0) {
    for_each_place({.slots = take_slots(offers, lacking, true)},
                   [&](Place place) { found.push_back(place); });
  }
  if (found.size() < lacking) return {};
  std::vector<SlotRun> slots;
  for (auto next = found.begin(); const std::optional<Place>& seat : seats)
    add_place(slots, seat ? *seat : *next++);
  return slots;
}

}  // namespace

// No lost rank takes the home of another team's, unless that team could not start anyway.
std::vector<std::vector<SlotRun>> take_slots_again(const std::vector<std::vector<SlotRun>>& homes,
                                                   std::vector<MachineOffer>& offers) {
  std::vector<Seats> seats(homes.size());
  std::vector<std::vector<SlotRun>> slots(homes.size());
  for (std::size_t i = 0; i < homes.size(); ++i) seats[i] = take_homes(homes[i], offers);
  for (std::size_t i = 0; i < homes.size(); ++i) slots[i] = complete(seats[i], offers);
  for (std::size_t i = 0; i < homes.size(); ++i) {
    if (slots[i].empty()) give_back(seats[i], offers);
  }
  for (std::size_t i = 0; i < homes.size(); ++i) {
    if (slots[i].empty()) slots[i] = complete(take_homes(homes[i], offers), offers);
    if (slots[i].empty()) break;  // all have the same size
  }
  return slots;
}

std::vector<SlotRun> take_slots(std::vector<MachineOffer>& offers, std::uint32_t count,
                                bool may_use_slow) {
  const Candidates good = candidates_in(offers, MachineOffer::State::kOpen);
  const Candidates slow = candidates_in(offers, MachineOffer::State::kSlow);
  const std::uint32_t lacking = count - std::min(count, free_in(good));
  if (lacking > (may_use_slow ? free_in(slow) : 0)) return {};
  std::vector<SlotRun> taken;
  take_from_fewest(good, count - lacking, taken);
  take_from_fewest(slow, lacking, taken);
  std::ranges::stable_sort(taken, {}, &SlotRun::machine);
  return taken;
}

std::vector<SlotRun> take_slots_avoiding(const std::vector<std::set<MachineId>>& unwanted,
                                         std::vector<MachineOffer>& offers, std::uint32_t count,
                                         bool may_use_slow) {
  const auto avoided = std::ranges::find_if(unwanted, [&](const std::set<MachineId>& machines) {
    std::uint64_t slots = 0;
    for (MachineId id = 0; id < offers.size(); ++id) {
      const MachineOffer::State state = offers[id].state;
      const bool is_usable =
          state == MachineOffer::State::kSlow ? may_use_slow : state != MachineOffer::State::kGone;
      if (is_usable && !machines.contains(id)) slots += offers[id].slots;
    }
    return slots >= count;
  });
  if (avoided == unwanted.end()) return take_slots(offers, count, may_use_slow);
  std::vector<std::vector<SlotRun>> hidden(offers.size());
  for (const MachineId id : *avoided) hidden[id].swap(offers[id].free);
  std::vector<SlotRun> taken = take_slots(offers, count, may_use_slow);
  for (const MachineId id : *avoided) hidden[id].swap(offers[id].free);
  return taken;
}

}  // namespace tidelock::protocol::ensemble
