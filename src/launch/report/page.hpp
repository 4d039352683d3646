// The parts of a report's page.
#pragma once

#include "launch/report/report.hpp"

namespace tidelock::launch {

// Safe between tags.
std::string html_text(const std::string& text);
// An SVG element, with a row for each machine that had trouble and for each member. Empty if
// nothing has happened yet.
std::string timeline_of(const Report& report);

}  // namespace tidelock::launch
