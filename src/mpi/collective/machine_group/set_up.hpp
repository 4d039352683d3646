// Prepares a communicator that has proved busy for quicker blocking collectives.
#pragma once

#include "mpi/collective/exchange.hpp"

namespace tidelock::mpi::collective::machine_group {

// A collective of its own. A machine group gets no shared buffer unless all its members can have
// it.
Routine set_up(Exchange& exchange);

}  // namespace tidelock::mpi::collective::machine_group
