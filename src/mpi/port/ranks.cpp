// Where the job's ranks are, from the table that the engine keeps in the arena.
#include "base/format.hpp"
#include "mpi/port/channel.hpp"
#include "mpi/port/teams.hpp"
#include "mpi/port/worlds.hpp"

namespace tidelock::mpi::port {
namespace {

using wire::RankEntry;

std::span<const RankEntry> table;  // as much as is mapped
Rank first_in_world = 0;
Rank ranks_in_world = 0;
Rank first_in_family = 0;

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
    static const RankEntry kOfMirroredWindow{.place = {kMostMachines}};
    if (rank >= kMostRanks) return kOfMirroredWindow;
    map_new_entries();
  }
  return table[rank];
}

// The entry may become all zeros, so this must follow the reading of any other field.
bool is_erased(Rank rank) {
  return __atomic_load_n(&entry_of(rank).world_end, __ATOMIC_ACQUIRE) == 0;
}

}  // namespace

void find_own_world() {
  const RankEntry& own = entry_of(channel.rank);
  first_in_world = own.world_start;
  ranks_in_world = own.world_end - own.world_start;
  first_in_family = own.family_start;
}

Rank world_start() { return first_in_world; }
Rank world_size() { return ranks_in_world; }
Rank ranks_so_far() { return channel.page->ranks.load(); }
MachineId machine_of(Rank rank) { return entry_of(rank).place.machine; }
SlotId slot_of(Rank rank) { return entry_of(rank).place.slot; }
std::uint64_t mailbox_start(Rank rank) { return entry_of(rank).mailbox; }

bool is_in_family(Rank rank) {
  const WorldId family = entry_of(rank).family;
  return family == entry_of(channel.rank).family;
}

void follow_rank_table() { map_new_entries(); }
Rank failed_rank(std::uint32_t number) { return table[first_in_family + number - 1].next_failed; }

std::uint32_t written_fate(Rank rank, wire::Fate fate) {
  if (rank >= table.size()) return 0;
  return __atomic_load_n(&table[rank].fate_numbers[number_of(fate)], __ATOMIC_RELAXED);
}

void for_each_in_family(const std::function<void(Rank)>& visit) {
  map_new_entries();
  const WorldId family = table[channel.rank].family;
  // An attempt is a family of its own, and most ranks after it may be erased.
  const std::size_t end = team_count() > 0 ? first_in_world + ranks_in_world : table.size();
  for (Rank rank = first_in_family; rank < end; ++rank) {
    if (table[rank].family == family) visit(rank);
  }
}

WorldId world_of(Rank rank) { return entry_of(rank).world; }

bool is_in_ensemble() { return entry_of(channel.rank).family != kFirstWorld && team_count() == 0; }

AttemptId attempt_of(Rank rank) {
  const RankEntry& entry = entry_of(rank);
  const AttemptId id = entry.family == kFirstWorld ? AttemptId{0, 1} : AttemptId::of(entry);
  return is_erased(rank) ? AttemptId{} : id;
}

// The engine writes only to its latest table.
wire::WorldFate end_of_world(Rank rank) {
  map_new_entries();
  wire::WorldFate fate = wire::WorldFate::kRunning;
  if (rank >= table.size()) return fate;
  __atomic_load(&table[rank].world_fate, &fate, __ATOMIC_ACQUIRE);
  return is_erased(rank) ? wire::WorldFate::kFailed : fate;
}

Rank slots() { return channel.page->slots.load(); }

Rank number_in_family(Rank rank) { return rank - entry_of(rank).family_start; }

std::string label_of(Rank rank) {
  const Rank number = number_in_family(rank);
  const bool is_world_rank = number_in_family(first_in_world) == 0 && number < ranks_in_world;
  return is_world_rank ? formatted("world rank {}", number)
                       : formatted("rank {} of the job", number);
}

}  // namespace tidelock::mpi::port
