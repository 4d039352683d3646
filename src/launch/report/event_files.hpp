// Reads event files, which several machines may have written, and may still be writing.
#pragma once

#include <optional>

#include "base/ids.hpp"
#include "launch/system/text.hpp"
#include "launch/watch/time_spent.hpp"

namespace tidelock::launch {

// The fields of a record that a report uses. docs/internals/json-format.md lists them by event.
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

  std::optional<std::uint32_t> team;
  std::string group;  // "team 3" or "member a"
  std::uint32_t attempt = 0;
  Rank first_rank = 0;
  std::optional<std::int64_t> step;
  double bytes = 0;
  double pause = 0;
  double silent_for = 0;
  double seconds_lost = 0;
  std::optional<std::uint64_t> steps_lost;
  bool is_estimate = false;
  bool is_upper_bound = false;
  Spent spent;
  LinkUse link;
  std::vector<Crew> crews;
  Json unsaved;
  Json checkpoints;
  Json mirrors;
};

struct EventList {
  std::vector<Event> events;  // in order of time, and without exact copies
  std::size_t damaged_lines = 0;
};

EventList parse_events(std::string_view text);

}  // namespace tidelock::launch
