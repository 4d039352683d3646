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

  const bool is_whole_world_;  // so no other rank needs these to go on
  std::optional<Segment> segment_;
};

// Returns the step, or MPIX_STEP_NONE or MPIX_STEP_LOST.
std::int64_t restore(Comm& comm, const char* name);

}  // namespace tidelock::mpi::state
