// The ports of this machine's ranks. Each rank has a mailbox of its own, which no later rank gets,
// since a neighbour may write to it long after its end.
#pragma once

#include <list>

#include "base/mutex.hpp"
#include "engine/local/arena.hpp"
#include "engine/local/rank_port.hpp"

namespace tidelock::engine {

class Ports {
 public:
  struct Slot {
    std::atomic<RankPort*> port = nullptr;
    std::atomic<Rank> rank = kMostRanks;  // the latest
    // Of the ranks whose ports are gone, with its mailbox.
    std::optional<std::pair<Rank, std::uint64_t>> last_freed;
  };

  // Throws as the arena does.
  Ports(const Directory& directory, MachineId self, Arena& arena);

  // Any thread may call these. A rank has no port a while after its end, or if memory was scarce.
  RankPort* find(Rank rank) const { return by_rank_[rank].load(std::memory_order_acquire); }
  std::span<const Slot> slots() const { return slots_; }
  SlotId slot_of(Rank rank) const { return directory_.slot_of(rank); }
  std::vector<Rank> dying_ranks() const;
  // Catches up with the directory. One thread at a time.
  void add_ranks();

  // The rest is for the control plane's thread.
  void rank_ended(Rank rank);
  // Hides the ports of ended ranks whose messages have all been read. Returns whether it has any.
  bool hide_ended();
  // Frees those, once no other thread can be using one.
  void free_hidden();
  bool has_ports(Rank first, Rank end);
  void erase_ranks(const Erasure& erased);  // that have none
  // Of all ranks that have ever run here.
  wire::Traffic<std::uint64_t> traffic();

 private:
  void open(Rank rank);

  const Directory& directory_;
  const MachineId self_;
  Arena& arena_;
  SparseTable<std::atomic<RankPort*>> by_rank_;
  std::vector<Slot> slots_;
  std::vector<Rank> ended_;
  wire::Traffic<std::uint64_t> hidden_traffic_{};
  Mutex mutex_;  // for the next
  std::list<RankPort> ports_;
  std::list<RankPort> hidden_;
};

}  // namespace tidelock::engine
