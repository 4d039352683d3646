// Where every core has a rank, the engine shares one. While that rank computes, the machine's other
// ranks would wait for the engine on idle cores. So a rank that waits moves the engine to its own.
#pragma once

namespace tidelock::mpi::port {

// Call at each turn of a wait.
void offer_core();

}  // namespace tidelock::mpi::port
