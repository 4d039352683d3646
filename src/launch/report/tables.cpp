#include "launch/report/tables.hpp"

#include <algorithm>
#include <ctime>

#include "base/format.hpp"
#include "launch/link/json.hpp"
#include "launch/report/time_parts.hpp"
#include "launch/watch/words.hpp"

namespace tidelock::launch {
namespace {

std::string command_line(Strings words) {
  for (std::string& word : words) {
    if (word.empty() || word.find_first_of(" \t\n'\"\\$`<>|&;()*?[#~") != word.npos)
      word = quote_for_shell(word);
  }
  return formatted("{}", fmt::join(words, " "));
}

std::string hours(double amount) {
  return amount >= 100 ? formatted("{:.0f}", amount) : formatted("{:.3g}", amount);
}

std::string list_counts(const std::map<std::string, std::size_t>& counts) {
  Strings items;
  for (const auto& [name, count] : counts) items.push_back(formatted("{} {}", count, name));
  return formatted("{}", fmt::join(items, ", "));
}

std::string state_of(const ensemble::Member& member) {
  return formatted("{}{}", name_of(member.state()), member.listed ? "" : " (no longer listed)");
}

Strings ensemble_summary(const Report& report) {
  std::map<std::string, std::size_t> states;
  std::map<std::string, std::size_t> causes;
  Strings failed;
  std::size_t attempts = 0;
  for (const ensemble::Member& member : report.ensemble.members) {
    ++states[state_of(member)];
    if (member.state() == ensemble::MemberState::kFailed) failed.push_back(member.name);
    attempts += member.attempts.size();
    for (const ensemble::Attempt& attempt : member.attempts) {
      if (was_cut_short(attempt)) ++causes[std::string(name_of(attempt.ending))];
    }
  }
  return {formatted("Ensemble: {}, on {} for each member{}",
                    command_line(report.ensemble.model.command),
                    counted(report.ensemble.model.ranks, "rank"),
                    report.is_running ? "; it runs now" : ""),
          formatted("Members: {}{}{}", list_counts(states),
                    failed.empty() ? "" : "; failed: ", list_names(failed)),
          formatted("Attempts: {}{}{}", attempts,
                    causes.empty() ? "" : "; cut short, by cause: ", list_counts(causes)),
          formatted("Core-hours lost: {} of {}", hours(report.core_hours_lost()),
                    hours(report.core_hours()))};
}

ReportTable job_table(const Report& report) {
  ReportTable table{"Jobs", {"Job", "Start", "Time", "End"}};
  for (const EventHistory::Job& job : report.history.jobs) {
    const bool runs = report.is_running && &job == &report.history.jobs.back();
    std::string end = runs ? "running" : "none recorded";
    if (job.end) end = formatted("status {}", job.end->status);
    if (job.end && !job.end->cause.empty()) end += ": " + job.end->cause;
    table.rows.push_back({job.id, local_time(job.start),
                          job.end ? describe_duration(job.end->time - job.start) : "", end});
  }
  return table;
}

ReportTable incident_table(const char* title,
                           const std::vector<EventHistory::Incident>& incidents) {
  ReportTable table{title, {"When", "Host", "What"}};
  for (const EventHistory::Incident& each : incidents)
    table.rows.push_back({local_time(each.time), each.host, describe_incident(each)});
  return table;
}

ReportTable spell_table(const char* title, const std::vector<EventHistory::Spell>& spells) {
  ReportTable table{title, {"When", "Host", "For", "Why"}};
  for (const EventHistory::Spell& each : spells) {
    table.rows.push_back({local_time(each.start), each.host,
                          each.end ? describe_duration(*each.end - each.start) : "no end recorded",
                          each.reason});
  }
  return table;
}

ReportTable member_table(const Report& report) {
  ReportTable table{"Members", {"Member", "State", "Attempt", "Start", "Time", "Hosts", "End"}};
  for (const ensemble::Member& member : report.ensemble.members) {
    if (member.attempts.empty()) table.rows.push_back({member.name, state_of(member)});
    for (const ensemble::Attempt& each : member.attempts) {
      const bool is_timed = each.start != 0;
      table.rows.push_back({member.name, state_of(member), std::to_string(each.number),
                            is_timed ? local_time(unix_seconds(each.start)) : "",
                            is_timed ? describe_duration(report.seconds_of(each)) : "",
                            list_names(each.hosts), describe_end(each)});
    }
  }
  return table;
}

}  // namespace

Strings summary_of(const Report& report) {
  Strings lines = report.ensemble.members.empty() ? Strings{} : ensemble_summary(report);
  for (const EventHistory::Job& job : report.history.jobs) {
    if (job.command.empty()) continue;
    const std::string kind =
        job.folder.empty() ? "with " + counted(job.size, "rank")
                           : "as an ensemble, whose members are in the report of " + job.folder;
    lines.push_back(formatted("Job {}: {}, on {}, {}", job.id, command_line(job.command),
                              counted(job.machines.size(), "machine"), kind));
  }
  for (std::string& line : time_summary(report)) lines.push_back(std::move(line));
  if (!report.history.other_events.empty())
    lines.push_back("Other events: " + list_counts(report.history.other_events));
  if (report.damaged_lines > 0) {
    lines.push_back(formatted("Events may be missing: {} left out",
                              counted(report.damaged_lines, "damaged line")));
  }
  return lines;
}

std::vector<ReportTable> tables_of(const Report& report) {
  const EventHistory& history = report.history;
  std::vector<ReportTable> tables{job_table(report), incident_table("Losses", history.losses),
                                  spell_table("Slow machines", history.slow)};
  const auto add_if_any = [&](ReportTable table) {
    if (!table.rows.empty()) tables.push_back(std::move(table));
  };
  add_if_any(spell_table("Unreachable machines", history.unreachable));
  add_if_any(incident_table("Aborts", history.aborts));
  add_if_any(member_table(report));
  for (ReportTable& table : time_tables(report)) tables.push_back(std::move(table));
  return tables;
}

std::string local_time(double seconds, const char* format) {
  const auto time = static_cast<std::time_t>(seconds);
  std::tm parts{};
  localtime_r(&time, &parts);
  std::array<char, 64> text{};
  return {text.data(), std::strftime(text.data(), text.size(), format, &parts)};
}

std::string describe_incident(const EventHistory::Incident& incident) {
  const std::string ranks = list_ranks(incident.ranks);
  if (incident.event == "machine_crashed") return "the machine crashed, with " + ranks;
  if (incident.event == "machine_expelled") {
    return formatted("the machine was expelled, with {}, {} after being found unreachable", ranks,
                     describe_duration(incident.silent_for));
  }
  if (incident.event != "rank_failed") return incident.cause;
  return formatted("{} {}", ranks, said_of_ranks(incident.ranks.size(), incident.cause));
}

std::string describe_end(const ensemble::Attempt& attempt) {
  return formatted("{}{}{}", name_of(attempt.ending), attempt.reason.empty() ? "" : ": ",
                   attempt.reason);
}

}  // namespace tidelock::launch
