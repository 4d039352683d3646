// What each form of a report says of where the time went.
#pragma once

#include "launch/report/tables.hpp"

namespace tidelock::launch {

Json time_as_json(const Report& report);
Strings time_summary(const Report& report);
// Only those that have rows.
std::vector<ReportTable> time_tables(const Report& report);

std::string describe_restart(const Event& restart);

}  // namespace tidelock::launch
