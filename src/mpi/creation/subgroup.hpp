// An agreement among some members of a communicator, of which nothing is kept afterwards.
#pragma once

#include "mpi/message/agreement.hpp"

namespace tidelock::mpi {

// What tells the calls of `members` with this tag from all others.
std::uint64_t series_of(const Group& members, const std::string& tag);

// Collective over `members`. Gives all survivors a new context, or throws at all.
ContextId context_for(Comm& parent, const GroupPtr& members, const std::string& tag);

}  // namespace tidelock::mpi
