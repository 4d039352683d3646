// An ordered set of job ranks: processes, by their numbers in the whole job. Groups are immutable
// and shared.
#pragma once

#include <mpi.h>

#include <cstdint>
#include <memory>
#include <vector>

#include "base/ids.hpp"

namespace tidelock::mpi {

class Group;
using GroupPtr = std::shared_ptr<const Group>;

class Group {
 public:
  static GroupPtr world();
  static GroupPtr empty();
  // Job ranks first, first + stride, ... Takes constant memory. `stride` is not zero.
  static GroupPtr strided(Rank first, int size, int stride = 1);
  // Distinct job ranks. Takes constant memory if they are evenly spaced, and little if
  // they form few runs of consecutive ranks.
  static GroupPtr of(std::vector<Rank> members);

  int size() const { return size_; }
  // This process's rank in the group, or MPI_UNDEFINED.
  int my_rank() const { return my_rank_; }

  // `rank` must be in [0, size).
  Rank job_rank(int rank) const {
    if (stride_ != 0) return static_cast<Rank>(first_ + rank * stride_);
    return starts_.empty() ? members_[rank] : job_rank_in_runs(rank);
  }
  // MPI_UNDEFINED if it is no member.
  int rank_of(Rank job_rank) const {
    if (stride_ != 1) return search(job_rank);
    const Rank rank = job_rank - static_cast<Rank>(first_);
    return rank < static_cast<Rank>(size_) ? static_cast<int>(rank) : MPI_UNDEFINED;
  }
  bool contains(Rank job_rank) const { return rank_of(job_rank) != MPI_UNDEFINED; }

  std::vector<Rank> members() const;
  // MPI_IDENT, MPI_SIMILAR or MPI_UNEQUAL.
  int compare(const Group& other) const;

 private:
  Group() = default;
  void store(std::vector<Rank> members);
  int search(Rank job_rank) const;
  Rank job_rank_in_runs(int rank) const;

  int size_ = 0;
  int my_rank_ = MPI_UNDEFINED;
  int first_ = 0;
  int stride_ = 0;             // zero if the members are listed, as runs of consecutive job ranks
  std::vector<Rank> members_;  // the first of each run
  std::vector<int> sorted_;    // the runs, in order of job rank
  // The rank at which each run starts, and then the size. Empty if each member is its own run.
  std::vector<int> starts_;
  std::vector<int> run_at_;  // the run of every 128th rank
};

// Throws for a bad handle.
GroupPtr group_of(MPI_Group handle);
// A new handle, which the program frees. MPI_GROUP_EMPTY if the group has no member.
MPI_Group new_handle(GroupPtr group);

}  // namespace tidelock::mpi
