#include "launch/plan/placement.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace tidelock::launch {
namespace {

Rank slots_of(const HostEntry& host, const Mapping& mapping) {
  return mapping.per_host != 0 ? mapping.per_host : host.slots;
}

// Fills the hosts' slots in order, or one slot of each host in turn.
std::vector<MachineId> list_slots(const std::vector<HostEntry>& hosts, const Mapping& mapping) {
  std::vector<std::pair<Rank, MachineId>> slots;
  for (MachineId host = 0; host < hosts.size(); ++host) {
    for (Rank slot = 0; slot < slots_of(hosts[host], mapping); ++slot) {
      slots.emplace_back(slot, host);
    }
  }
  if (mapping.round_robin) std::ranges::sort(slots);
  std::vector<MachineId> order;
  order.reserve(slots.size());
  for (const auto& [slot, host] : slots) order.push_back(host);
  return order;
}

}  // namespace

Rank count_slots(const std::vector<HostEntry>& hosts, const Mapping& mapping) {
  std::uint64_t total = 0;
  for (const HostEntry& host : hosts) total += slots_of(host, mapping);
  if (total > kMaxRanks) {
    throw UserError(fmt::format("the hosts have more than {} slots in all", kMaxRanks));
  }
  return total;
}

std::vector<MachineId> place_ranks(const std::vector<HostEntry>& hosts, const Mapping& mapping,
                                   Rank ranks) {
  const std::uint64_t slot_count = count_slots(hosts, mapping);
  if (slot_count == 0) throw UserError("the hosts have no slots");
  const std::vector<MachineId> slots = list_slots(hosts, mapping);
  // Extra ranks stretch every block alike, so that neighbouring ranks still share a host.
  const bool stretch = ranks > slot_count && !mapping.round_robin && mapping.per_host == 0;
  std::vector<MachineId> machine_of(ranks);
  for (Rank rank = 0; rank < ranks; ++rank) {
    machine_of[rank] = slots[stretch ? rank * slot_count / ranks : rank % slot_count];
  }
  return machine_of;
}

}  // namespace tidelock::launch
