// A save or restore of the protected arrays.
#pragma once

#include "mpi/checkpoint/joint_call.hpp"
#include "mpi/state/arrays.hpp"

namespace tidelock::mpi::state {

class StateCall final : public checkpoint::JointCall {
 public:
  StateCall(Comm& comm, const wire::CheckpointCall& its_request);

 private:
  void prepare() override;
  void take_part() override;

  std::optional<Segment> segment_;
};

struct Restored {
  std::int64_t step = 0;  // or MPIX_STEP_NONE or MPIX_STEP_LOST
  Time age{};
};

Restored restore(Comm& comm, const char* name);

}  // namespace tidelock::mpi::state
