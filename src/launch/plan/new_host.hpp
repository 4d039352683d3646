// What a running job's plan says of a host that is to be added to it.
#pragma once

#include "launch/plan/plan.hpp"

namespace tidelock::launch {

// With what is known of that name, if it was in the job before. Otherwise it has no address yet,
// and as many slots as the largest machine.
Host new_host_called(const Plan& plan, const std::string& name);

// For a host that has its address. One that returns under a new name is still in its old domain.
void recall_domain(const Plan& plan, Host& host);

// For the launcher to start. `text` is a hostfile's line, or empty for a stand-in on the
// launcher's own host. Throws UserError.
Host locate_new_host(const Plan& plan, const std::string& text);

}  // namespace tidelock::launch
