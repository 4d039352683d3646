// MPI_Win_lock_all locks each target at its first use. If the epoch has lost an earlier lock by the
// time of that grant, a writer may have updated both targets in between. The new lock is then given
// up with MPIX_ERR_LOCK_LOST, before any flush or unlock has succeeded under it.
#pragma once

#include "mpi/rma/window.hpp"

namespace tidelock::mpi::rma {

// Never waits. If a loss is known already, the target hears nothing.
void open_new_lock(Window& window, Access& access);

// Judges those of a call's targets whose locks are new and granted. It waits only after a fault,
// or if the epoch is old enough to have missed one.
void check_new_locks(Window& window, std::span<Access* const> completing);

}  // namespace tidelock::mpi::rma
