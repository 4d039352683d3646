// An agreement among some members of a communicator, of which nothing is kept afterwards.
#pragma once

#include "mpi/message/agreement.hpp"

namespace tidelock::mpi {

// What tells the calls of `members` with this tag from all others.
std::uint64_t name_of(const Group& members, const std::string& tag);

// Collective over `members`. Gives all survivors one decision, or throws at all if somebody stays
// away under one of `names`. The first is the call's own.
Ballot confer(Comm& parent, const GroupPtr& members, Ballot ballot,
              std::initializer_list<std::uint64_t> names);

// The same, with no absentees allowed. Gives a new context.
ContextId context_for(Comm& parent, const GroupPtr& members,
                      std::initializer_list<std::uint64_t> names);
ContextId context_for(Comm& parent, const GroupPtr& members, const std::string& tag);

}  // namespace tidelock::mpi
