// A report in words, which the text and the page lay out each in its own way. Nothing is escaped.
#pragma once

#include "launch/report/report.hpp"
#include "launch/watch/time_spent.hpp"

namespace tidelock::launch {

struct ReportTable {
  std::string title;
  Strings columns;
  std::vector<Strings> rows;
};

Strings summary_of(const Report& report);
// A table without rows is there to say "none".
std::vector<ReportTable> tables_of(const Report& report);

// In the reader's time zone, in a format of strftime().
std::string local_time(double seconds, const char* format = "%F %T");
std::string describe_incident(const EventHistory::Incident& incident);
std::string describe_end(const ensemble::Attempt& attempt);

}  // namespace tidelock::launch
