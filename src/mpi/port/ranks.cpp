// Where the job's ranks are, from the table that the engine keeps in the arena.
#include <algorithm>

#include "mpi/port/channel.hpp"

namespace tidelock::mpi::port {
namespace {

using wire::RankEntry;

std::span<const RankEntry> table;  // as much as is mapped
Rank first_in_world = 0;
Rank ranks_in_world = 0;

[[gnu::noinline]] void map_new_entries() {
  static auto& mapping = *new Mapping;
  const Rank ranks = channel.page->ranks.load();
  if (ranks == table.size()) return;
  mapping = Mapping(channel.arena, channel.page->rank_table.load(), ranks * sizeof(RankEntry),
                    Mapping::Use::kNeeded);
  table = {mapping.as<const RankEntry>(), ranks};
}

const RankEntry& entry_of(Rank rank) {
  if (rank >= table.size()) [[unlikely]] {
    map_new_entries();
  }
  return table[rank];
}

}  // namespace

void find_own_world() {
  const WorldId own = entry_of(channel.rank).world;
  const auto world = std::ranges::equal_range(table, own, {}, &RankEntry::world);
  first_in_world = static_cast<Rank>(world.begin() - table.begin());
  ranks_in_world = static_cast<Rank>(world.size());
}

Rank world_start() { return first_in_world; }
Rank world_size() { return ranks_in_world; }
Rank ranks_so_far() { return channel.page->ranks.load(); }
MachineId machine_of(Rank rank) { return entry_of(rank).place.machine; }
SlotId slot_of(Rank rank) { return entry_of(rank).place.slot; }

void for_each_in_family(const std::function<void(Rank)>& visit) {
  map_new_entries();
  const WorldId family = table[channel.rank].family;
  const auto oldest = std::ranges::lower_bound(table, family, {}, &RankEntry::world);
  for (auto rank = static_cast<Rank>(oldest - table.begin()); rank < table.size(); ++rank) {
    if (table[rank].family == family) visit(rank);
  }
}

}  // namespace tidelock::mpi::port
