#include "mpi/message/revocation.hpp"

#include "mpi/message/progress.hpp"
#include "mpi/message/transfer.hpp"
#include "mpi/port/channel.hpp"

namespace tidelock::mpi {

void revoke_context(ContextId context) {
  port::tell_engine(wire::AnnounceRevocation{context});
  port::await_done();
  message::begin_call();
  if (port::expelled()) throw message::obstacle(context, message::kAnyPeer).value();
  port::revoke(context);
  port::wake_threads();
}

}  // namespace tidelock::mpi
