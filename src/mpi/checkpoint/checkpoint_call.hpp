// This rank's share of one call to its checkpoint store.
#pragma once

#include "mpi/comm/comm.hpp"
#include "wire/checkpoint.hpp"

namespace tidelock::mpi::checkpoint {

using Name = wire::CheckpointName;
using Outcome = wire::CheckpointOutcome;
using Task = wire::CheckpointTask;

Name checked_name(const char* text);
// Throws the error for any outcome but kDone and kDiscarded.
void check(Outcome outcome, const Name& name);

class CheckpointCall {
 public:
  explicit CheckpointCall(const wire::CheckpointCall& call);
  ~CheckpointCall();
  CheckpointCall(const CheckpointCall&) = delete;
  CheckpointCall& operator=(const CheckpointCall&) = delete;

  // Waits for the result, or for kCaptured. Throws if this side has no majority, or if `members`,
  // which may be null, is revoked or loses a rank. Either way the checkpoint store is then done
  // with the window.
  wire::CheckpointResult await(const Comm* members);
  // The same without waiting, once the window has been captured. None until there is a result.
  std::optional<Outcome> test(const Comm& members);
  // For kReserve: the turn lasts until the save that has begun has its result.
  void pass_on();

 private:
  void end();

  ContextId id_;
};

// Until this rank's saves in the background have results, for one name or for all. A name's
// registrar may not have heard of them yet, and must serve this rank's calls in order. They need
// no further call by any rank.
void await_results_of_saves(const std::optional<Name>& name);

// A call that is not collective. It gives the call its id.
wire::CheckpointResult run_alone(wire::CheckpointCall call);

}  // namespace tidelock::mpi::checkpoint
