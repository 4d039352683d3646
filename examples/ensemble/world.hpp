// The job as a whole: its ranks, their machines, their groups, and a clock that they share.
#pragma once

#define OMPI_SKIP_MPICXX
#define MPICH_SKIP_MPICXX
#include <mpi.h>
#if __has_include(<mpi-ext.h>)
#include <mpi-ext.h>
#endif

#include <vector>

#include "options.hpp"

namespace ensemble {

int world_rank();
int world_size();

// Collective. Afterwards now() gives the seconds since, on every rank.
void start_clock();
double now();
// Moves this rank's clock forward to a time that another rank has already seen.
void catch_up(double time);

// Divides the ranks into groups. A rank's index in its group is its seat.
class Placement {
 public:
  explicit Placement(const Options& options);  // collective

  int groups() const { return static_cast<int>(groups_.size()); }
  const std::vector<int>& ranks_of(int group) const { return groups_[group]; }
  int group() const { return group_; }
  int seat() const { return seat_; }
  int machines() const { return machines_; }
  int machine_of(int rank) const { return machine_of_[rank]; }

 private:
  std::vector<int> machine_of_;
  std::vector<std::vector<int>> groups_;
  int machines_ = 0;
  int group_ = 0;
  int seat_ = 0;
};

}  // namespace ensemble
