// The revocations that this rank has heard or made, beyond what port.hpp offers.
#pragma once

#include "wire/revocation.hpp"

namespace tidelock::mpi::port {

// Like revoke(ContextId), but only its members hear of it.
void revoke(const wire::Revocation& revocation);
// For a communicator whose other members will hear of that in another way.
void revoke_here(ContextId context);
// Waits until other machines have it, and nothing more lands here in a window of that context.
void announce(const wire::Revocation& revocation);
// The same with no need of memory, but every rank of the family hears of it.
void announce_to_all(ContextId context);
// What the communicator owns is forgotten, once many others have ended after it.
void note_context_ended(ContextId context);

// For news.cpp.
bool any_revoked();
bool note_revoked(const wire::RevokeContext& head);  // returns whether it is new
void note_announced(ContextId context);

}  // namespace tidelock::mpi::port
