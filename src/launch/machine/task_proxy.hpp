// The engine's child for a rank that srun has started. To the engine it is a wrapper: it passes the
// rank's settings to the task, and ends as the task's program does.
#pragma once

#include "launch/machine/rank_spec.hpp"

namespace tidelock::launch {

inline constexpr std::string_view kProxyOption = "--srun-proxy";

// Takes over the plan's sockets.
std::vector<RankSpec> specify_proxies(const Plan& plan, MachineId machine);
// Its standard input leads to the task.
int run_proxy();

}  // namespace tidelock::launch
