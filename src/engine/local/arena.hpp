// The engine's hold on its machine's shared memory. Any thread may call any method.
#pragma once

#include <mutex>

#include "base/directory.hpp"
#include "base/mapping.hpp"
#include "engine/local/scrapper.hpp"
#include "wire/arena.hpp"

namespace tidelock::engine {

class Arena {
 public:
  // Throws std::runtime_error, which names the limit that is in the way.
  Arena(const Directory& directory, MachineId self, wire::Pacing pacing);

  int fd() const { return file_.get(); }
  wire::MachinePage& page() const { return *page_.as<wire::MachinePage>(); }
  void write_fate(Rank rank, wire::Fate fate, std::uint32_t number);
  void write_world_fate(const WorldEntry& world, wire::WorldFate fate);
  void write_team(std::uint32_t team, wire::TeamState state) {
    team_table_.as<std::atomic<wire::TeamState>>()[team] = state;
    ++page().team_changes;
  }
  // These three are for one thread at a time, and throw as the constructor does. The first shows
  // the ranks here all that the directory has.
  void add_ranks(const Directory& directory);
  Mapping open_mailbox(const Directory& directory, Rank rank);
  void erase_ranks(const Erasure& erased);
  std::uint64_t mailbox_of(Rank rank) const {
    return rank_table_.as<wire::RankEntry>()[rank].mailbox;
  }

  // Throws std::system_error unless they are.
  void check_in_heaps(std::uint64_t offset, std::uint64_t bytes) const;
  // Maps a window. Throws std::system_error, also if its bytes are not all in the heaps.
  Mapping map(std::uint64_t offset, std::uint64_t bytes,
              Mapping::Use use = Mapping::Use::kOptional) const;

  // The process that has locked the mailbox at that offset, or 0 if it has ended.
  pid_t process_of(std::uint64_t mailbox) const;

  std::uint64_t heap_of(SlotId slot) const { return slots_[number_of(slot)].heap; }
  // Starts to free what an ended rank allocated for itself. Its windows must be closed first.
  void scrap_heap(SlotId slot, std::uint64_t heap);
  // That leaves the heap's end, for an attempt's other ranks: see wire/heap_end.hpp.
  void scrap_heap_end(SlotId slot, std::uint64_t heap);
  bool is_scrapped(SlotId slot) const { return scrapper_.is_done(slots_[number_of(slot)].scrap); }
  void scrap_mailbox(std::uint64_t offset);
  // The same for the last time. Where `ulimit -f` leaves few offsets, a later rank may then get it.
  void retire_mailbox(Rank rank, std::uint64_t offset);
  void scrap(const wire::SharedBlock& block) { scrapper_.scrap(block.offset, block.bytes); }

 private:
  struct Slot {
    std::atomic<std::uint64_t> heap = 0;  // of its latest rank
    std::atomic<std::uint64_t> scrap = 0;
  };

  struct Retired {
    Rank rank;
    std::uint64_t offset;
    std::uint64_t scrap;
  };

  std::uint64_t find_mailbox(const Directory& directory);
  void commit_fixture(std::uint64_t offset, std::uint64_t bytes) const;
  Mapping map_sparse(std::uint64_t offset, std::uint64_t bytes) const;
  Mapping map_fixture(std::uint64_t offset, std::uint64_t bytes) const;
  std::uint64_t take_table(std::uint64_t bytes) const;
  void make_room_for_ranks(const Directory& directory);

  const MachineId self_;
  std::vector<Slot> slots_;
  wire::Heaps heaps_;
  Fd file_;
  Mapping page_;
  Mapping team_table_;
  std::mutex rank_table_mutex_;
  Mapping rank_table_;
  std::size_t room_for_ranks_ = 0;  // at its offset
  Rank ranks_ = 0;                  // in it
  std::vector<Retired> retired_;
  Scrapper scrapper_;
};

}  // namespace tidelock::engine
