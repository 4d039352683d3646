#include "launch/plan/placement.hpp"

#include <algorithm>

#include "base/format.hpp"

namespace tidelock::launch {
namespace {

// The host of each slot, in the order in which ranks take them.
std::vector<MachineId> list_slots(const std::vector<HostEntry>& entries, const RankOrder& order) {
  const DistinctHosts distinct(entries);
  std::vector<MachineId> machines;
  if (order.way == RankOrder::Way::kAsListed && order.per_host == 0) {
    for (std::size_t i = 0; i < entries.size(); ++i) {
      machines.insert(machines.end(), entries[i].slots, distinct.host_of_entry[i]);
    }
    return machines;
  }
  std::vector<std::pair<Rank, MachineId>> slots;
  for (MachineId host = 0; host < distinct.hosts.size(); ++host) {
    for (Rank slot = 0; slot < slots_of(distinct.hosts[host], order); ++slot) {
      slots.emplace_back(slot, host);
    }
  }
  if (order.way == RankOrder::Way::kRoundRobin) std::ranges::sort(slots);
  machines.reserve(slots.size());
  for (const auto& [slot, host] : slots) machines.push_back(host);
  return machines;
}

}  // namespace

Rank slots_of(const HostEntry& host, const RankOrder& order) {
  return order.per_host != 0 ? order.per_host : host.slots;
}

std::vector<HostEntry> without_spares(const std::vector<HostEntry>& entries, MachineId spare) {
  const DistinctHosts distinct(entries);
  if (spare > 0 && spare >= distinct.hosts.size()) {
    throw UserError(
        formatted("--spare-machines {} leaves no machine for the ranks, as the job has {}", spare,
                  distinct.hosts.size()));
  }
  std::vector<HostEntry> kept;
  for (std::size_t i = 0; i < entries.size(); ++i) {
    if (distinct.host_of_entry[i] + spare < distinct.hosts.size()) kept.push_back(entries[i]);
  }
  return kept;
}

Rank count_slots(const std::vector<HostEntry>& entries, const RankOrder& order) {
  const DistinctHosts distinct(entries);
  std::uint64_t total = 0;
  for (const HostEntry& host : distinct.hosts) total += slots_of(host, order);
  if (total > kMaxRanks) {
    throw UserError(formatted("the hosts have more than {} slots in all", kMaxRanks));
  }
  return total;
}

std::vector<MachineId> place_ranks(const std::vector<HostEntry>& entries, const RankOrder& order,
                                   Rank ranks) {
  const std::uint64_t slot_count = count_slots(entries, order);
  if (slot_count == 0) throw UserError("the hosts have no slots");
  const std::vector<MachineId> slots = list_slots(entries, order);
  // Extra ranks stretch every block alike, so that neighbouring ranks still share a host.
  const bool stretch =
      ranks > slot_count && order.way != RankOrder::Way::kRoundRobin && order.per_host == 0;
  std::vector<MachineId> machine_of(ranks);
  for (Rank rank = 0; rank < ranks; ++rank) {
    machine_of[rank] = slots[stretch ? rank * slot_count / ranks : rank % slot_count];
  }
  return machine_of;
}

}  // namespace tidelock::launch
