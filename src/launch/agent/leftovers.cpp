#include "launch/agent/leftovers.hpp"

#include <csignal>

#include "base/file_identity.hpp"
#include "launch/system/process.hpp"
#include "launch/system/process_state.hpp"

namespace tidelock::launch {

Leftovers kill_all_but_filters(const std::string& input_identity) {
  Leftovers found;
  for (const pid_t child : list_children()) {
    const Halt halt = ProcessProbe(child).look().value_or(ProcessProbe::Sight{}).halt;
    if (halt == Halt::kStuck) continue;
    found.any = true;
    struct stat input {};
    if (halt == Halt::kNone && stat(formatted("/proc/{}/fd/0", child).c_str(), &input) == 0 &&
        S_ISFIFO(input.st_mode) && file_identity(input) != input_identity) {
      found.filters = true;
    } else {
      kill(child, SIGKILL);
    }
  }
  return found;
}

}  // namespace tidelock::launch
