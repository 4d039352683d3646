// On a window with mpix_assert_independent_epochs, no later call waits for the grant of an epoch
// whose unlock has begun. Its target has all of it, so it needs nothing more from this rank, and
// holds up nobody. Only a wait for it could close a cycle, if the waiter held a lock that it had
// asked for later. So such a wait is an error, whether or not it would have lasted.
#pragma once

#include "mpi/rma/window.hpp"

namespace tidelock::mpi::rma {

// Comes as the epoch's unlock begins.
void let_overlap(Access& access);

// These come before a wait for an epoch, and for all of a window's. They throw MPI_ERR_RMA_SYNC.
void check_may_await(const Access& access);
void check_may_await_all(const Window& window);

}  // namespace tidelock::mpi::rma
