// All that `tidelock report` knows of a run, and the forms in which it is printed.
#pragma once

#include "launch/ensemble/history_text.hpp"
#include "launch/report/event_history.hpp"

namespace tidelock::launch {

struct Report {
  std::string source;
  EventHistory history;
  std::size_t damaged_lines = 0;
  double as_of = 0;  // what has not ended has lasted until then

  ensemble::History ensemble;  // without members for an event file
  bool is_running = false;     // known only of an ensemble

  double seconds_of(const ensemble::Attempt& attempt) const;
  double core_hours() const;
  // Those of the attempts that ended without finishing their member.
  double core_hours_lost() const;
};

inline double unix_seconds(ensemble::Date date) { return static_cast<double>(date) / 1000; }
bool was_cut_short(const ensemble::Attempt& attempt);

// Of an event file or an ensemble's folder. Throws UserError.
Report read_report(const std::string& path);

std::string report_as_text(const Report& report);
std::string report_as_json(const Report& report);
std::string report_as_html(const Report& report);

}  // namespace tidelock::launch
