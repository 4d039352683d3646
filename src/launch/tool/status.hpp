// The state of a whole job, gathered from its machines, and the forms in which it is printed.
#pragma once

#include "launch/tool/contact.hpp"

namespace tidelock::launch {

// Asks every live machine twice, `interval` apart, to get rates. The result is the --json form.
Json gather_status(const Contact& contact, Time interval);

std::string status_as_text(const Json& status);
std::string rank_summary(const Json& status);
std::string rank_table(const Json& status);
std::string status_for_prometheus(const Json& status);

}  // namespace tidelock::launch
