// A report for other programs.

#include "launch/link/json.hpp"
#include "launch/report/time_parts.hpp"

namespace tidelock::launch {
namespace {

Json or_null(const std::optional<double>& time) { return time ? Json(*time) : Json(); }
Json or_null(const std::string& text) { return text.empty() ? Json() : Json(text); }

Json list_of(const auto& items, const auto& describe) {
  Json list = Json::array();
  for (const auto& item : items) list.push_back(describe(item));
  return list;
}

Json describe_job(const EventHistory::Job& job) {
  return {{"job", job.id},
          {"command", job.command},
          {"size", job.size},
          {"machines", job.machines},
          {"start", job.start},
          {"end", job.end ? Json(job.end->time) : Json()},
          {"status", job.end ? Json(job.end->status) : Json()},
          {"cause", job.end ? or_null(job.end->cause) : Json()}};
}

Json describe_attempt(const ensemble::Attempt& attempt) {
  const auto time = [](ensemble::Date date) {
    return date != 0 ? Json(unix_seconds(date)) : Json();
  };
  return {{"number", attempt.number},
          {"hosts", attempt.hosts},
          {"start", time(attempt.start)},
          {"end", time(attempt.end)},
          {"cause", was_cut_short(attempt) ? Json(name_of(attempt.ending)) : Json()},
          {"reason", or_null(attempt.reason)}};
}

Json describe_member(const ensemble::Member& member) {
  return {{"name", member.name},
          {"state", name_of(member.state())},
          {"listed", member.listed},
          {"attempts", list_of(member.attempts, describe_attempt)}};
}

}  // namespace

std::string report_as_json(const Report& report) {
  const EventHistory& history = report.history;
  const auto describe_incident = [&](const EventHistory::Incident& each) {
    return Json{{"job", history.jobs[each.job].id},
                {"time", each.time},
                {"event", each.event},
                {"host", each.host},
                {"ranks", each.ranks},
                {"cause", each.cause}};
  };
  const auto describe_spell = [&](const EventHistory::Spell& each) {
    return Json{{"job", history.jobs[each.job].id},
                {"host", each.host},
                {"start", each.start},
                {"end", or_null(each.end)},
                {"cause", or_null(each.cause)},
                {"reason", each.reason}};
  };
  Json all{{"jobs", list_of(history.jobs, describe_job)},
           {"losses", list_of(history.losses, describe_incident)},
           {"aborts", list_of(history.aborts, describe_incident)},
           {"slow_machines", list_of(history.slow, describe_spell)},
           {"unreachable_machines", list_of(history.unreachable, describe_spell)},
           {"other_events", history.other_events},
           {"damaged_lines", report.damaged_lines},
           {"members", list_of(report.ensemble.members, describe_member)},
           {"core_hours", report.core_hours()},
           {"core_hours_lost", report.core_hours_lost()}};
  all.update(time_as_json(report));
  return to_text(all, 2) + "\n";
}

}  // namespace tidelock::launch
