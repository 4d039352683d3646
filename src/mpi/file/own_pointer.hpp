// A rank's own file pointer, in etypes.
#pragma once

#include <mpi.h>

#include <map>

namespace tidelock::mpi::file {

class OwnPointer {
 public:
  MPI_Offset get() const { return position_; }
  void set(MPI_Offset position) {
    position_ = position;
    failed_.clear();
  }

  // The access from `first` to `end` has failed. The pointer moves back over it once all later ones
  // have failed too, in whatever order, so that repeating them leaves no gap.
  void give_back(MPI_Offset first, MPI_Offset end) {
    if (first != end) failed_[end] = first;
    while (const auto span = failed_.extract(position_)) position_ = span.mapped();
  }
  // Whether it has yet to move back over a failed access.
  bool is_beyond_failure() const { return !failed_.empty(); }

 private:
  MPI_Offset position_ = 0;
  std::map<MPI_Offset, MPI_Offset> failed_;  // their starts, by their ends
};

}  // namespace tidelock::mpi::file
