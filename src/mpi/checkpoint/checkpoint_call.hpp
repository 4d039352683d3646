// This rank's share of one call to its checkpoint store.
#pragma once

#include "mpi/comm/comm.hpp"
#include "wire/checkpoint.hpp"

namespace tidelock::mpi::checkpoint {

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
  std::optional<wire::CheckpointOutcome> test(const Comm& members);

 private:
  void end();

  ContextId id_;
};

}  // namespace tidelock::mpi::checkpoint
