// The plan of a job whose ranks srun has started. Each node works out the same one.
#pragma once

#include <functional>

#include "launch/plan/plan.hpp"

namespace tidelock::launch {

struct SrunPlan {
  Rank rank = 0;
  std::string meeting_point;  // the name of the socket at which this node's first task listens
  // Only the node's first task gets these.
  std::optional<Plan> plan;
  Fd listener;
  Fd reserved_port;
};

using PlanStep = std::function<void(const Plan&)>;

// Collective over the step, on behalf of the process `task`. Throws UserError. The first task
// calls `prepare` with its own draft, and in a job with a folder each node's first then calls
// `check` with the plan. All would hear of a failure in either.
SrunPlan agree_on_plan(pid_t task, const PlanStep& prepare, const PlanStep& check);

}  // namespace tidelock::launch
