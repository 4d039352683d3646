// The parts of a report's page.
#pragma once

#include "launch/report/report.hpp"

namespace tidelock::launch {

// Safe between tags.
std::string html_text(const std::string& text);
// SVG elements, which are empty if there is nothing to show. The first has a row for each machine,
// team and member. The second has the shares of each team or member over the whole run.
std::string timeline_of(const Report& report);
std::string group_shares_of(const Report& report);

}  // namespace tidelock::launch
