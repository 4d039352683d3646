// Reads event files, which several machines may have written, and may still be writing.
#pragma once

#include <optional>

#include "base/ids.hpp"
#include "launch/system/text.hpp"

namespace tidelock::launch {

// The fields of a record that a report uses. docs/watching.md says which event has which.
struct Event {
  double time = 0;
  std::string kind;
  std::string job;
  std::string host;
  std::string seen_by;
  std::optional<MachineId> machine;
  std::vector<Rank> ranks;
  std::string cause;
  std::string reason;
  std::string name;
  double seconds = 0;
  int status = 0;
  bool majority = false;
  Strings command;
  Rank size = 0;
  Strings machines;
  std::string folder;
};

struct EventList {
  std::vector<Event> events;  // in order of time, and without exact copies
  std::size_t damaged_lines = 0;
};

EventList parse_events(std::string_view text);

}  // namespace tidelock::launch
