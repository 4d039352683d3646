#include "mpi/message/revocation.hpp"

#include "mpi/message/progress.hpp"
#include "mpi/message/transfer.hpp"
#include "mpi/port/revoked.hpp"

namespace tidelock::mpi {

void revoke_among(const Group& members, ContextId context, ContextId owner) {
  if (!port::revoked(context))
    port::revoke(wire::Revocation::among({context, owner}, members.members()));
}

void revoke_and_wait(const Comm& comm) {
  const ContextId context = comm.context;
  port::announce(wire::Revocation::among({context, context}, comm.everyone->members()));
  message::begin_call();
  if (port::expelled()) throw message::obstacle(context, message::kAnyPeer).value();
  port::revoke_here(context);
  port::wake_threads();
}

}  // namespace tidelock::mpi
