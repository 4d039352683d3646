// Adds a machine to a job that has lost its launcher. The caller plays the launcher until the
// machine has joined, and from then on that keeps its output as the others do.
#pragma once

#include "launch/plan/plan.hpp"

namespace tidelock::launch {

// `plan` is from ask_for_plan(), and `text` is as for locate_new_host(). Returns the host, with its
// id. Throws UserError.
Host add_without_launcher(Plan plan, const std::string& text);

}  // namespace tidelock::launch
