// This rank's share of one call to its vault.
#pragma once

#include "mpi/comm/comm.hpp"
#include "wire/checkpoint.hpp"

namespace tidelock::mpi::checkpoint {

class VaultCall {
 public:
  explicit VaultCall(const wire::CheckpointCall& call);
  ~VaultCall();
  VaultCall(const VaultCall&) = delete;
  VaultCall& operator=(const VaultCall&) = delete;

  // Waits for the result. Throws if this side has no majority, or if `members`, which may be null,
  // is revoked or loses a rank. Either way the vault is then done with the window.
  wire::CheckpointResult await(const Comm* members);

 private:
  void end();

  ContextId id_;
};

}  // namespace tidelock::mpi::checkpoint
