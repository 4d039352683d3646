// The windows' side of port/grants.hpp.
#pragma once

#include "mpi/port/grants.hpp"

namespace tidelock::mpi::rma {

using port::await_grants;
using port::ungranted_epoch;

void await_pending_grant();

// Leaves the wait for the epoch's grant to this thread's next call, if it is sure to make that.
inline void put_off_grant(std::uint64_t epoch) {
  ungranted_epoch = epoch;
  if (port::threads_take_turns) await_grants();
}

}  // namespace tidelock::mpi::rma
