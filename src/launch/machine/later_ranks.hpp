// What it takes to start a rank that another has asked for, or one of a team that starts again.
#pragma once

#include <functional>

#include "base/directory.hpp"
#include "launch/machine/binding.hpp"
#include "launch/machine/rank_spec.hpp"

namespace tidelock::launch {

// The threads that start ranks share this, and may outlast the engine.
struct LaterRanks {
  Plan plan;
  Binding binding;
  Fd pipes;  // to the agent: see send_pipe()
};

// The result may be called on any thread. It waits for the file system, and throws UserError or
// std::system_error.
std::function<RankSpec()> specify_later_rank(std::shared_ptr<const LaterRanks> machine,
                                             const Directory& directory, Rank rank);

}  // namespace tidelock::launch
