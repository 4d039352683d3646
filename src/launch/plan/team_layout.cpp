#include "launch/plan/team_layout.hpp"

#include <algorithm>
#include <numeric>

#include "base/format.hpp"
#include "protocol/ensemble/placement.hpp"

namespace tidelock::launch {
namespace {

using Rooms = std::vector<std::int64_t>;  // free slots, by host

// A host may have as many ranks as it would have without teams, even beyond its slots.
Rooms rooms_of(const Plan& plan, const std::vector<HostEntry>& entries, const RankOrder& order) {
  const DistinctHosts distinct(entries);
  Rooms rooms(distinct.hosts.size());
  for (const MachineId machine : plan.machine_of) ++rooms[machine];
  const std::int64_t fullest = std::ranges::max(rooms);
  for (MachineId id = 0; id < rooms.size(); ++id) {
    rooms[id] = plan.stand_ins
                    ? fullest
                    : std::max<std::int64_t>(rooms[id], slots_of(distinct.hosts[id], order));
  }
  return rooms;
}

std::vector<MachineId> pack_teams(const Rooms& rooms, Rank ranks, Rank size) {
  std::vector<protocol::MachineOffer> offers;
  for (MachineId id = 0; id < rooms.size(); ++id) {
    const auto slots = static_cast<std::uint32_t>(rooms[id]);
    offers.push_back({.slots = slots, .free = {{id, SlotId{0}, slots}}});
  }
  std::vector<MachineId> machine_of;
  while (machine_of.size() < ranks) {
    for (const SlotRun& run : protocol::ensemble::take_slots(offers, size, false))
      machine_of.insert(machine_of.end(), run.count, run.machine);
  }
  return machine_of;
}

// As equal as can be. The hosts with the most room get the larger ones.
Rooms shares_in(std::span<const std::int64_t> group, Rank size) {
  std::vector<std::size_t> roomiest(group.size());
  std::iota(roomiest.begin(), roomiest.end(), 0);
  std::ranges::stable_sort(roomiest, std::greater(), [&](std::size_t each) { return group[each]; });
  Rooms shares(group.size(), static_cast<std::int64_t>(size / group.size()));
  for (std::size_t i = 0; i < size % group.size(); ++i) ++shares[roomiest[i]];
  return shares;
}

// Of the group's fullest host, if it got one more team.
std::int64_t excess_in(std::span<const std::int64_t> group, Rank size) {
  const Rooms shares = shares_in(group, size);
  std::int64_t excess = 0;
  for (std::size_t i = 0; i < group.size(); ++i) excess = std::max(excess, shares[i] - group[i]);
  return excess;
}

// The hosts form groups of `span`, so that a loss strikes only the teams of one group. A team goes
// to the first that has room, or else to the one that it overfills least.
std::vector<MachineId> spread_teams(Rooms rooms, Rank ranks, Rank size, std::size_t span) {
  const auto group_at = [&](std::size_t group) {
    return std::span(rooms).subspan(group * span, span);
  };
  Rooms excess(rooms.size() / span);
  for (std::size_t group = 0; group < excess.size(); ++group)
    excess[group] = excess_in(group_at(group), size);
  std::vector<MachineId> machine_of;
  while (machine_of.size() < ranks) {
    const std::size_t group = std::ranges::min_element(excess) - excess.begin();
    for (MachineId id = group * span; const std::int64_t share : shares_in(group_at(group), size)) {
      machine_of.insert(machine_of.end(), share, id);
      rooms[id++] -= share;
    }
    excess[group] = excess_in(group_at(group), size);
  }
  return machine_of;
}

}  // namespace

void check_teams(const TeamPlan& teams, Rank ranks) {
  if (ranks % teams.size != 0) {
    throw UserError(formatted("--team-size {} must divide the number of ranks, which is {}",
                              teams.size, ranks));
  }
  if (teams.span > teams.size) {
    throw UserError(formatted("--team-span {} is more machines than a team has ranks, which is {}",
                              teams.span, teams.size));
  }
}

std::vector<MachineId> lay_out_teams(const Plan& plan, const std::vector<HostEntry>& entries,
                                     const RankOrder& order) {
  const Rooms rooms = rooms_of(plan, entries, order);
  const auto ranks = static_cast<Rank>(plan.machine_of.size());
  if (plan.teams.span == 0) return pack_teams(rooms, ranks, plan.teams.size);
  return spread_teams(rooms, ranks, plan.teams.size,
                      std::min<std::size_t>(plan.teams.span, rooms.size()));
}

}  // namespace tidelock::launch
