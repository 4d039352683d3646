// Which ranks of a group share a machine, and the subsets of ranks that algorithms run on.
#pragma once

#include <cstddef>
#include <vector>

#include "mpi/collective/shape/grouping.hpp"

namespace tidelock::mpi::collective {

// Some of a group's ranks, in ascending order. Algorithms number them from 0 as "members".
struct Team {
  int size = 0;
  int me = 0;
  const int* bases = nullptr;  // member i is rank bases[i] + offset, or i + offset if null
  int offset = 0;
  int replaced = -1;  // this member is `replacement` instead
  int replacement = 0;

  int rank(int member) const {
    if (member == replaced) return replacement;
    return offset + (bases != nullptr ? bases[member] : member);
  }
};

// A group's ranks, cut into machine groups: runs of consecutive ranks on one machine. A machine
// whose ranks are not consecutive counts as several machine groups, so that machine groups keep the
// order of ranks, which gathers and reductions depend on.
class MachineGroups {
 public:
  // `machine_of(rank)` gives any value that can be compared.
  template <class MachineOf>
  MachineGroups(int ranks, int my_rank, MachineOf machine_of) : my_rank_(my_rank) {
    for (int rank = 0; rank < ranks; ++rank) {
      if (rank == 0 || machine_of(rank) != machine_of(rank - 1)) starts_.push_back(rank);
    }
    starts_.push_back(ranks);
    measure();
  }

  int ranks() const { return starts_.back(); }
  int my_rank() const { return my_rank_; }
  int count() const { return static_cast<int>(starts_.size()) - 1; }
  int mine() const { return mine_; }
  int smallest() const { return smallest_; }
  // The first rank of a machine group. first(count()) is ranks().
  int first(int machine_group) const { return starts_[machine_group]; }
  int machine_group_of(int rank) const;
  // The ranks of the machine groups [from, to), and of mine.
  Run run_of(int from, int to) const { return {first(from), first(to)}; }
  Run my_run() const { return run_of(mine_, mine_ + 1); }

  Team everyone() const { return {ranks(), my_rank_}; }
  // My machine group.
  Team neighbours() const {
    return {first(mine_ + 1) - first(mine_), my_rank_ - first(mine_), nullptr, first(mine_)};
  }
  // The rank at the same place on each machine group. `place` is below smallest().
  Team local_ring(int place) const { return {count(), mine_, starts_.data(), place}; }
  // One rank of each of the machine groups [from, to): `root` on its own, and the first on the
  // others.
  Team leaders(int root, int from, int to) const {
    return {to - from, mine_ - from, &starts_[from], 0, machine_group_of(root) - from, root};
  }
  Team leaders(int root) const { return leaders(root, 0, count()); }

 private:
  void measure();

  std::vector<int> starts_;
  int my_rank_;
  int mine_ = 0;
  int smallest_ = 0;
};

}  // namespace tidelock::mpi::collective
