// Lets a rank sleep until one of its windows is written.
#pragma once

#include "wire/arena.hpp"

namespace tidelock::mpi::port {

// Has the next write to this rank's part of the window noticed. Returns a count that is larger than
// at an earlier call if there has been such a write since.
std::uint64_t watch(ContextId window);
// Like wait(), but a write since watch() ends it too.
void wait_for_write(ContextId window);

// As far as a writer needs it, to delegate to `owner`, which is on this machine, and to tell it of
// writes.
wire::Mailbox& mailbox_of(Rank owner);

}  // namespace tidelock::mpi::port
