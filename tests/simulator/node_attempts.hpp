// What a simulated machine needs of its part in an ensemble, or in a job with teams.
#pragma once

#include "protocol/attempt_host.hpp"
#include "protocol/cluster/membership.hpp"
#include "simulator/later_plan.hpp"

namespace tidelock::simulator {

class NodeAttempts : public protocol::AttemptHost {
 public:
  virtual ~NodeAttempts() = default;

  virtual const WorldScript& script_of(WorldId world) = 0;
  virtual void start_ranks(WorldId world) = 0;
  virtual void tick() {}
  virtual void job_ended(const protocol::Verdict& verdict) const = 0;
};

}  // namespace tidelock::simulator
