// The machines, ranks and worlds that a job has had, as far as one machine knows. It only grows, in
// the same order on every machine, so an id means the same everywhere and for ever.
//
// Any thread may read it without a lock. Only Membership adds to it.
#pragma once

#include "base/job.hpp"
#include "base/table.hpp"

namespace tidelock {

class Directory {
 public:
  // Begins with the machines and the first world of `start`, which must outlive this.
  explicit Directory(const Job& start);

  const Job& start() const { return start_; }

  std::size_t machines() const { return machines_.size(); }
  const MachineEntry& machine(MachineId id) const { return machines_[id]; }

  std::size_t ranks() const { return ranks_.size(); }
  MachineId machine_of(Rank rank) const { return ranks_[rank].machine; }
  SlotId slot_of(Rank rank) const { return ranks_[rank].slot; }
  // Takes any number, such as one from a record.
  bool is_on(Rank rank, MachineId id) const { return rank < ranks() && machine_of(rank) == id; }

 private:
  const Job& start_;
  Table<MachineEntry> machines_;
  Table<Place> ranks_;
};

}  // namespace tidelock
