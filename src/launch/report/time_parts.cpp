#include "launch/report/time_parts.hpp"

#include <algorithm>
#include <cmath>

#include "base/format.hpp"
#include "launch/tool/holdups.hpp"
#include "launch/tool/loss_cost.hpp"
#include "launch/watch/words.hpp"

namespace tidelock::launch {
namespace {

constexpr std::size_t kMostHoldups = 5;

Json or_null(const auto& value) { return value ? Json(*value) : Json(); }

// A machine that was slow for only a moment cannot have set the pace of the whole job.
Json holdups_of(const Report& report) {
  constexpr double kLeastSlowShare = 0.2;
  const EventHistory& history = report.history;
  Json all = Json::array();
  for (std::size_t job = 0; job < history.jobs.size(); ++job) {
    const double end = history.jobs[job].last_record;
    std::map<std::string, std::string> slow;
    for (const EventHistory::Spell& spell : history.slow) {
      const double share =
          (spell.end.value_or(end) - spell.start) / (end - history.jobs[job].start);
      if (spell.job == job && share >= kLeastSlowShare) slow[spell.host] = spell.reason;
    }
    std::map<std::string, LinkUse> links;
    for (const auto& [key, machine] : history.time.machines) {
      if (machine.job == job) links[machine.host] = machine.last.link;
    }
    slow.merge(find_full_links(links));
    for (Json& holdup : find_holdups(history.time.crews_of(job), slow))
      all.emplace_back(std::move(holdup))["job"] = history.jobs[job].id;
  }
  return all;
}

// Null unless the last job may still run.
Json loss_cost_of(const Report& report) {
  const EventHistory& history = report.history;
  if (history.jobs.empty() || history.jobs.back().end) return {};
  const Json cost =
      history.time.loss_cost(history.jobs.size() - 1, history.jobs.back().start, report.as_of);
  return cost.at("in_memory").is_null() ? Json() : cost;
}

Strings share_row(const std::string& name, const Spent& spent) {
  Strings row{name};
  for (const Spent::Kind& kind : Spent::kKinds)
    row.push_back(formatted("{:.0f}%", 100 * spent.share(kind.seconds)));
  row.push_back(describe_duration(spent.total()));
  return row;
}

ReportTable share_table(const std::string& title, const char* whose) {
  return {title,
          {whose, "Computing", "Waiting", "For a core", "Saving", "Recovering", "Ranks' time"}};
}

std::string describe_saves(const std::vector<TimeHistory::Entry>& saves) {
  const auto sorted = [&](double Event::*figure) {
    std::vector<double> all;
    all.reserve(saves.size());
    for (const TimeHistory::Entry& save : saves) all.push_back(save.event.*figure);
    std::ranges::sort(all);
    return all;
  };
  const auto typical = [](const std::vector<double>& all) { return all[all.size() / 2]; };
  const std::vector<double> pauses = sorted(&Event::pause);
  const std::vector<double> lengths = sorted(&Event::seconds);
  return formatted(
      "Saves: {}, typically of {:.1f} MB with a pause of {:.0f} ms, and safe after {:.0f} ms; at "
      "worst {:.0f} ms and {:.0f} ms",
      saves.size(), typical(sorted(&Event::bytes)) / 1e6, typical(pauses) * 1000,
      typical(lengths) * 1000, pauses.back() * 1000, lengths.back() * 1000);
}

std::string describe_lost_work(const Event& restart) {
  const std::string time = describe_duration(restart.seconds_lost);
  if (!restart.steps_lost) return "up to " + time;
  return formatted("{}, {}{}", time, restart.is_estimate ? "about " : "",
                   counted(*restart.steps_lost, "step"));
}

std::string describe_standstill(const Event& restart) {
  std::string time = describe_duration(restart.seconds);
  if (restart.silent_for <= 0) return time;
  return formatted("{} ({} in a silence)", time, describe_duration(restart.silent_for));
}

}  // namespace

std::string describe_restart(const Event& restart) {
  return formatted("{}, attempt {}: stood still for {}, and lost {}", restart.group,
                   restart.attempt, describe_standstill(restart), describe_lost_work(restart));
}

Json time_as_json(const Report& report) {
  const TimeHistory& time = report.history.time;
  const auto job = [&](std::size_t number) { return report.history.jobs[number].id; };
  Json all{{"spent", time.spent()},
           {"shares", shares_of(time.spent())},
           {"useful_share", std::round(1000 * time.useful_share()) / 1000},
           {"held_up_by", holdups_of(report)},
           {"loss_cost", loss_cost_of(report)}};
  for (const char* list : {"machines", "groups", "saves", "restarts"}) all[list] = Json::array();
  for (const auto& [key, machine] : time.machines) {
    all["machines"].push_back({{"job", job(machine.job)},
                               {"host", machine.host},
                               {"spent", machine.last.spent},
                               {"shares", shares_of(machine.last.spent)}});
  }
  for (const Crew& sum : sum_by_group(time.crews_of({})))
    all["groups"].push_back(
        {{"name", sum.group}, {"spent", sum.spent}, {"shares", shares_of(sum.spent)}});
  for (const auto& [number, save] : time.saves) {
    all["saves"].push_back({{"job", job(number)},
                            {"time", save.time},
                            {"name", save.name},
                            {"step", or_null(save.step)},
                            {"bytes", std::llround(save.bytes)},
                            {"pause", save.pause},
                            {"seconds", save.seconds}});
  }
  for (const auto& [number, restart] : time.restarts) {
    all["restarts"].push_back({{"job", job(number)},
                               {"time", restart.time},
                               {"group", restart.group},
                               {"attempt", restart.attempt},
                               {"cause", restart.cause},
                               {"seconds", restart.seconds},
                               {"silent_for", restart.silent_for},
                               {"seconds_lost", restart.seconds_lost},
                               {"steps_lost", or_null(restart.steps_lost)}});
  }
  return all;
}

Strings time_summary(const Report& report) {
  const TimeHistory& time = report.history.time;
  Strings lines;
  if (time.spent().total() > 0) {
    lines.push_back("Time: " + describe_shares(time.spent()));
    lines.push_back(
        formatted("Useful: {:.0f}% of the ranks' time went into computing that was kept",
                  100 * time.useful_share()));
    const Json holdups = holdups_of(report);
    for (std::size_t i = 0; i < std::min(holdups.size(), kMostHoldups); ++i)
      lines.push_back("Held up by: " + holdups[i].at("text").get<std::string>());
    if (holdups.empty()) lines.emplace_back("Held up by: nobody");
  }
  if (const Json cost = loss_cost_of(report); !cost.is_null())
    lines.push_back("Work not saved, as last recorded: " + describe_loss_cost(cost));
  if (!time.saves.empty()) lines.push_back(describe_saves(time.saves));
  return lines;
}

std::vector<ReportTable> time_tables(const Report& report) {
  const TimeHistory& time = report.history.time;
  ReportTable restarts{"Restarts and moves",
                       {"When", "Who", "Attempt", "Cause", "Stood still", "Work lost"}};
  for (const auto& [job, each] : time.restarts) {
    restarts.rows.push_back({local_time(each.time), each.group, std::to_string(each.attempt),
                             each.cause, describe_standstill(each), describe_lost_work(each)});
  }
  std::map<std::string, Spent, decltype(&comes_before)> by_host(comes_before);
  for (const auto& [key, machine] : time.machines) by_host[machine.host].add(machine.last.spent);
  ReportTable machines = share_table("Time of each machine", "Host");
  for (const auto& [host, spent] : by_host) {
    if (spent.total() > 0) machines.rows.push_back(share_row(host, spent));
  }
  const std::vector<Crew> sums = sum_by_group(time.crews_of({}));
  const bool has_teams = !sums.empty() && sums[0].group.starts_with("team");
  ReportTable groups = share_table(has_teams ? "Time of each team" : "Time of each member", "Who");
  for (const Crew& sum : sums) groups.rows.push_back(share_row(sum.group, sum.spent));
  std::vector tables{std::move(restarts), std::move(machines), std::move(groups)};
  std::erase_if(tables, [](const ReportTable& table) { return table.rows.empty(); });
  return tables;
}

}  // namespace tidelock::launch
