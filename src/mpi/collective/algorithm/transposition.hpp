// An all-to-all of small, equal blocks, in a logarithmic number of messages.
#pragma once

#include "mpi/collective/exchange.hpp"

namespace tidelock::mpi::collective {

// `outgoing` may be `incoming`.
Routine transpose(Exchange& exchange, const Slots& outgoing, const Slots& incoming);

}  // namespace tidelock::mpi::collective
