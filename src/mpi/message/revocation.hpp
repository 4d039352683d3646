// What revoking a communicator and revoking a window have in common. Only the members hear of it.
#pragma once

#include "mpi/comm/comm.hpp"

namespace tidelock::mpi {

// Takes effect here at once, and does not wait. `owner` is the communicator that it concerns.
void revoke_among(const Group& members, ContextId context, ContextId owner);
inline void revoke_among(const Group& members, ContextId context) {
  revoke_among(members, context, context);
}

// Returns once the news has left this machine. Throws on an expelled rank.
void revoke_and_wait(const Comm& comm);

}  // namespace tidelock::mpi
