#include "launch/report/event_files.hpp"

#include <algorithm>
#include <unordered_set>

#include "launch/link/json.hpp"

namespace tidelock::launch {
namespace {

constexpr double kLatestTime = 1e11;  // calendars can still name it
constexpr int kMostTornInLine = 64;   // each try may read all the rest of the line

std::optional<Event> parse(std::string_view text) try {
  const Json record = Json::parse(text);
  Event event{.time = record.at("time"),
              .kind = record.at("event"),
              .job = record.value("job", ""),
              .host = record.at("host"),
              .seen_by = record.value("seen_by", ""),
              .ranks = record.value("ranks", std::vector<Rank>{}),
              .cause = record.value("cause", ""),
              .reason = record.value("reason", ""),
              .name = record.value("name", ""),
              .seconds = record.value("seconds", 0.0),
              .status = record.value("status", 0),
              .majority = record.value("majority", false),
              .command = record.value("command", Strings{}),
              .size = record.value("size", Rank{0}),
              .machines = record.value("machines", Strings{}),
              .folder = record.value("folder", ""),
              .group = group_of(record),
              .attempt = record.value("attempt", 0U),
              .first_rank = record.value("first_rank", Rank{0}),
              .bytes = record.value("bytes", 0.0),
              .pause = record.value("pause", 0.0),
              .silent_for = record.value("silent_for", 0.0),
              .seconds_lost = record.value("seconds_lost", 0.0),
              .is_estimate = record.value("estimated", false),
              .is_upper_bound = record.value("at_most", false),
              .spent = record.value("spent", Spent{}),
              .link = record.value("link", LinkUse{}),
              .crews = record.value("crews", std::vector<Crew>{}),
              .unsaved = record.value("unsaved", Json()),
              .checkpoints = record.value("checkpoints", Json()),
              .mirrors = record.value("mirrored_windows", Json())};
  if (record.contains("team")) event.team = record["team"].get<std::uint32_t>();
  if (record.contains("step")) event.step = record["step"].get<std::int64_t>();
  if (record.contains("steps_lost")) event.steps_lost = record["steps_lost"].get<std::uint64_t>();
  if (record.contains("machine")) event.machine = record["machine"].get<MachineId>();
  if (record.contains("rank")) event.ranks.push_back(record["rank"]);
  if (event.seconds < 0 || event.time < event.seconds || event.time > kLatestTime) return {};
  return event;
} catch (const Json::exception&) {
  return {};
}

// Takes the record at the end of the line. After a power cut, the next is appended to a torn one.
std::optional<Event> take_record(std::string_view& line) {
  auto start = line.find('{');
  for (int torn = 0; torn <= kMostTornInLine && start != line.npos; ++torn) {
    if (auto event = parse(line.substr(start))) {
      line = line.substr(start, line.rfind('}') - start);
      return event;
    }
    start = line.find("{\"", start + 1);
  }
  return {};
}

}  // namespace

EventList parse_events(std::string_view text) {
  EventList list;
  std::unordered_set<std::string_view> seen;
  const Strings lines = split_keeping_empty(text, "\n");
  for (const std::string& line : lines) {
    std::string_view record = line;
    if (auto event = take_record(record)) {
      if (line.data() + line.find('{') != record.data()) ++list.damaged_lines;
      if (seen.emplace(record).second) list.events.push_back(std::move(*event));
      continue;
    }
    const bool being_written =
        &line == &lines.back() && line.starts_with('{') && !Json::accept(line);
    if (!being_written && line.find_first_not_of(" \t\r") != line.npos) ++list.damaged_lines;
  }
  std::ranges::stable_sort(list.events, {}, &Event::time);
  return list;
}

}  // namespace tidelock::launch
