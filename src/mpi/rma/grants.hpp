// The windows' side of port/grants.hpp.
#pragma once

#include "mpi/port/grants.hpp"

namespace tidelock::mpi::rma {

using port::await_grants;
using port::ungranted_epoch;

void await_pending_grant();

}  // namespace tidelock::mpi::rma
