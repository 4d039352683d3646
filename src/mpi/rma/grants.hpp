// The windows' side of port/grants.hpp.
#pragma once

#include "mpi/port/grants.hpp"
#include "mpi/port/port.hpp"

namespace tidelock::mpi::rma {

using port::await_grants;
using port::ungranted_epoch;

void await_pending_grant();

// Leaves the wait for the epoch's grant to the next call that needs it. Where threads call at once,
// that could be another's MPI_Win_flush_all, which can deadlock.
inline void put_off_grant(std::uint64_t epoch) {
  ungranted_epoch = epoch;
  if (port::Entry::threaded) await_grants();
}

}  // namespace tidelock::mpi::rma
