// A duplicate for the library's own use, while its ranks take the collective steps that make it
// into an object. If the parent is revoked meanwhile, some ranks may never get the duplicate, and
// the program cannot revoke it. So the parent's revocation ends those steps too.
#pragma once

#include "mpi/message/agreement.hpp"
#include "mpi/message/progress.hpp"

namespace tidelock::mpi {

class Newborn final : message::Task {
 public:
  explicit Newborn(Comm& parent);

  // The last step. The result's `flags` is 0 unless every rank was `ready`, and it throws if a
  // revocation is the reason. Only a rank that has finished a step with every other may be ready.
  Ballot agree(bool ready);

  const CommPtr comm;

 private:
  void advance() override;

  ContextId parent_;
};

}  // namespace tidelock::mpi
