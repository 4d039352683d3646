// What revoking a communicator and revoking a window have in common.
#pragma once

#include "base/ids.hpp"

namespace tidelock::mpi {

// Returns once the news has left this machine. Throws on an expelled rank.
void revoke_context(ContextId context);

}  // namespace tidelock::mpi
