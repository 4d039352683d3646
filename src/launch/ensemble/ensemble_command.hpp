// `tidelock ensemble`: its command line, and the checks before anything runs.
#pragma once

#include "launch/system/text.hpp"

namespace tidelock::launch {

// Takes the words after `ensemble`, and returns the exit status. Throws UserError.
int run_ensemble(const Strings& arguments);

}  // namespace tidelock::launch
