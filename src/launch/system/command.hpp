// What both commands do before and after their real work.
#pragma once

#include <functional>

namespace tidelock::launch {

// Prepares the process and runs `body`. An exception becomes one line and an exit status.
int run_command(const std::function<int()>& body);

}  // namespace tidelock::launch
