// Prepares a communicator that has proved busy for quicker blocking collectives.
#pragma once

#include "mpi/collective/exchange.hpp"

namespace tidelock::mpi::collective::island {

// A collective of its own. An island gets no board unless all its members can have it.
Routine set_up(Exchange& exchange);

}  // namespace tidelock::mpi::collective::island
