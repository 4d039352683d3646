// The life of an engine's process: the roll call, then the engine with its ranks under it.
#pragma once

#include "launch/machine/rank_spec.hpp"
#include "launch/system/network.hpp"
#include "protocol/cluster/membership.hpp"

namespace tidelock::launch {

struct MachineParts {
  MachineId self = 0;
  EnginePort port;
  Fd agent;     // a socket to the parent
  Fd lifeline;  // the reading end of a pipe that only the parent can write
  Fd pipes;     // see send_pipe()
  std::optional<Binding> binding;
  std::vector<RankSpec> ranks;  // of the first world
  // For a machine that joins the running job, in place of the roll call.
  std::optional<protocol::Welcome> welcome;
  Key run{};

  std::vector<int> descriptors() const;
};

// Returns when the job has ended here, and the agent has been told how.
void run_machine(Plan plan, MachineParts parts);

}  // namespace tidelock::launch
