#include "mpi/recovery/revocation.hpp"

#include "mpi/message/transfer.hpp"
#include "mpi/rma/grants.hpp"

namespace tidelock::mpi {

void revoke_context(ContextId context) {
  rma::await_grants();
  if (port::expelled()) throw message::obstacle(context, message::kAnyPeer).value();
  port::revoke(context);
  port::wake_threads();
}

}  // namespace tidelock::mpi
