#include "launch/agent/leftovers.hpp"

#include <csignal>

#include "launch/system/process.hpp"
#include "launch/system/process_state.hpp"

namespace tidelock::launch {

Leftovers kill_all_but_filters(const std::set<std::string>& inputs) {
  Leftovers found;
  for (const pid_t child : list_children()) {
    const Halt halt = ProcessProbe(child).look().value_or(ProcessProbe::Sight{}).halt;
    if (halt == Halt::kStuck) continue;
    found.any = true;
    const auto pipe = input_pipe_of(child);
    if (halt == Halt::kNone && ((pipe && !inputs.contains(*pipe)) || names_a_pipe(child))) {
      found.filters = true;
    } else {
      kill(child, SIGKILL);
    }
  }
  return found;
}

}  // namespace tidelock::launch
