#include "launch/report/report.hpp"

#include <algorithm>
#include <cmath>
#include <filesystem>

#include "base/format.hpp"
#include "launch/ensemble/ensemble.hpp"
#include "launch/ensemble/state_folder.hpp"
#include "launch/system/files.hpp"
#include "launch/watch/records.hpp"

namespace tidelock::launch {
namespace {

double core_hours_of(const Report& report, bool only_lost) {
  double seconds = 0;
  for (const ensemble::Member& member : report.ensemble.members) {
    for (const ensemble::Attempt& attempt : member.attempts) {
      if (!only_lost || was_cut_short(attempt)) seconds += report.seconds_of(attempt);
    }
  }
  return seconds * report.ensemble.model.ranks / 3600;
}

Report report_of_file(const std::string& path) {
  const EventList list = parse_events(read_file(path, "event file"));
  if (list.events.empty() && list.damaged_lines > 0)
    throw UserError(formatted("{} is not a file that --events wrote", path));
  return {.source = path,
          .history = history_of(list.events),
          .damaged_lines = list.damaged_lines,
          .as_of = list.events.empty() ? 0 : list.events.back().time};
}

// Each run is a job, and has the events from its start to the next one's.
EventHistory history_of_runs(const ensemble::History& stored) {
  auto recorded = parse_events(formatted("{}", fmt::join(stored.events, "\n"))).events;
  std::vector<Event> events;
  auto next = recorded.begin();
  for (auto run = stored.runs.begin(); run != stored.runs.end(); ++run) {
    events.push_back({.time = unix_seconds(run->start), .kind = "job_started", .job = run->job});
    const double until = run + 1 == stored.runs.end() ? HUGE_VAL : unix_seconds(run[1].start);
    for (; next != recorded.end() && next->time < until; ++next)
      events.emplace_back(std::move(*next)).job = run->job;
    if (!run->status) continue;
    events.push_back({.time = unix_seconds(run->end),
                      .kind = "job_ended",
                      .job = run->job,
                      .status = *run->status});
  }
  EventHistory history = history_of(events);
  for (std::size_t i = 0; i < history.jobs.size(); ++i) {
    double& last = history.jobs[i].last_record;
    last = std::max(last, unix_seconds(stored.runs[i].end));
  }
  return history;
}

// The folder has no events of ranks.
void add_killed_attempts(EventHistory& history, const ensemble::History& stored) {
  for (const ensemble::Member& member : stored.members) {
    for (const ensemble::Attempt& each : member.attempts) {
      if (each.ending != ensemble::Ending::kKilled || each.hosts.empty()) continue;
      const auto run = std::ranges::find(stored.runs, each.run, &ensemble::Run::number);
      if (run == stored.runs.end()) continue;
      history.losses.push_back({.job = static_cast<std::size_t>(run - stored.runs.begin()),
                                .time = unix_seconds(each.end),
                                .event = "attempt_killed",
                                .host = each.hosts[0],
                                .cause = formatted("member {}: {}", member.name, each.reason)});
    }
  }
  std::ranges::stable_sort(history.losses, {}, &EventHistory::Incident::time);
}

Report report_of_folder(const std::string& path) {
  RealFileTree files(path);
  Report report{.source = path};
  // Until it stays the same, so that a run that ends just now is not taken for killed.
  while (!report.is_running) {
    std::optional<ensemble::History> stored = read_history(files);
    if (!stored) throw UserError(formatted("no ensemble has run in the folder {}", path));
    if (*stored == report.ensemble) break;
    report.ensemble = std::move(*stored);
    report.is_running = is_running(path, report.ensemble.runs.back());
  }
  report.history = history_of_runs(report.ensemble);
  add_killed_attempts(report.history, report.ensemble);
  if (report.is_running) {
    report.as_of = rounded_seconds(std::chrono::system_clock::now().time_since_epoch());
  } else {
    report.ensemble.close_attempts();
    report.as_of = report.history.jobs.back().last_record;
  }
  return report;
}

}  // namespace

bool was_cut_short(const ensemble::Attempt& attempt) {
  return attempt.ending != ensemble::Ending::kRunning && attempt.ending != ensemble::Ending::kDone;
}

double Report::seconds_of(const ensemble::Attempt& attempt) const {
  if (attempt.start == 0) return 0;
  const bool runs = attempt.ending == ensemble::Ending::kRunning;
  return std::max((runs ? as_of : unix_seconds(attempt.end)) - unix_seconds(attempt.start), 0.0);
}

double Report::core_hours() const { return core_hours_of(*this, false); }
double Report::core_hours_lost() const { return core_hours_of(*this, true); }

Report read_report(const std::string& path) {
  std::error_code unknown;
  return std::filesystem::is_directory(path, unknown) ? report_of_folder(path)
                                                      : report_of_file(path);
}

}  // namespace tidelock::launch
