// Epochs that outlive a pause or a silence, whether of this rank, the target or another holder.
#pragma once

#include <functional>

#include "mpi.hpp"
#include "report/figures.hpp"

namespace ensemble {

// It returns its errors, and in all of it zero must mean "not written yet".
struct Window {
  MPI_Win win = MPI_WIN_NULL;
  MPI_Comm comm = MPI_COMM_NULL;
  Figures* figures = nullptr;  // which count the reclaims
};
using Body = std::function<void()>;

// Runs `body` under the target's exclusive lock, and returns MPI's error.
inline int epoch(MPI_Win win, int target, const Body& body) {
  if (const int error = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, win)) return error;
  body();
  return MPI_Win_unlock(target, win);
}

// After an epoch that gave `error`, runs it again until its writes are saved and its reads valid.
void see_through(const Window& window, int target, int error, const Body& body);

inline void sure_epoch(const Window& window, int target, const Body& body) {
  see_through(window, target, epoch(window.win, target, body), body);
}

}  // namespace ensemble
