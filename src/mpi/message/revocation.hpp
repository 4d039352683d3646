// What revoking a communicator and revoking a window have in common.
#pragma once

#include "base/ids.hpp"

namespace tidelock::mpi {

// Throws on an expelled rank. Poll first, so that such news has been heard.
void revoke_context(ContextId context);

}  // namespace tidelock::mpi
