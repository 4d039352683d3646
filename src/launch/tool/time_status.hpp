// The part of a job's status that says whether it gets on, who holds it up and what is unsaved.
#pragma once

#include "launch/link/json.hpp"

namespace tidelock::launch {

// `books` has the answer of each machine's accountant, or null. The rest of `status` is complete.
void add_time(Json& status, const std::vector<Json>& books);

// For people: the first lines, and the shares of machines and groups.
std::string time_headlines(const Json& status);
std::string time_lines(const Json& status);

}  // namespace tidelock::launch
