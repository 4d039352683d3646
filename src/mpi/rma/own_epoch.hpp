// An exclusive epoch that the library holds on this rank's own segment. The program is not told of
// the reports that it finds, so it still will be.
#pragma once

#include "mpi/rma/window.hpp"

namespace tidelock::mpi::rma {

// A fence that no operation followed opened none.
bool has_epoch(const Window& window);

class OwnEpoch {
 public:
  // Waits for the grant, and so for the reclaim of any epoch that its origin has given up.
  explicit OwnEpoch(const Window& window);

  bool has_reports() const { return access_.epoch.counted() != 0; }
  // After a restore. It covers those that earlier epochs have yet to leave.
  void retire_reports();

 private:
  Access access_;
};

}  // namespace tidelock::mpi::rma
