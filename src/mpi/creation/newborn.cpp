#include "mpi/creation/newborn.hpp"

#include "mpi/creation/creation.hpp"
#include "mpi/message/finalize_probe.hpp"
#include "mpi/message/revocation.hpp"
#include "mpi/message/transfer.hpp"

namespace tidelock::mpi {

Newborn::Newborn(Comm& parent) : comm(duplicate(parent)), parent_(parent.context) {
  schedule();
  advance();
}

void Newborn::advance() {
  if (port::revoked(parent_)) revoke_among(*comm->everyone, comm->context);
}

// A rank that is ready knows that all will vote. One that is not knows the outcome, so it need not
// wait for ranks that may never come.
Ballot Newborn::agree(bool ready) {
  constexpr std::uint64_t kReady = 1;
  constexpr std::uint64_t kUnrevoked = 2;
  unschedule();
  const std::uint64_t vote = port::revoked(comm->context) ? 0 : kUnrevoked | (ready ? kReady : 0);
  Agreement agreement;
  agreement.start(*comm, kRecoverySeries, comm->everyone, {.flags = vote});
  const auto hopeless = [&] { return (vote & kReady) == 0 && port::revoked(parent_); };
  message::wait_for(agreement, [&] { return agreement.done() || hopeless(); });
  if (agreement.error() != nullptr) throw Error(*agreement.error());
  if (!agreement.done() || (agreement.decision.flags & kUnrevoked) == 0) {
    revoke_among(*comm->everyone, parent_);  // the vote may have overtaken the news
    throw message::obstacle(parent_, message::kAnyPeer).value();
  }
  agreement.decision.flags &= kReady;
  return std::move(agreement.decision);
}

}  // namespace tidelock::mpi
