// The fields that all event records share, and the records of the job as a whole.
#pragma once

#include "launch/link/json.hpp"

namespace tidelock::launch {

double rounded_seconds(Time time);
Json new_record(const Plan& plan, std::string_view event, MachineId subject, MachineId observer);

// Their `host` is that of the process that writes them.
Json record_of_start(const Plan& plan);
Json record_of_end(const Plan& plan, const Json& outcome);

}  // namespace tidelock::launch
