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

}  // namespace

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
