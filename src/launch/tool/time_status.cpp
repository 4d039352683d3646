#include "launch/tool/time_status.hpp"

#include <algorithm>
#include <set>

#include "base/format.hpp"
#include "launch/tool/holdups.hpp"
#include "launch/tool/loss_cost.hpp"
#include "launch/tool/stalls.hpp"
#include "launch/watch/printable.hpp"
#include "launch/watch/words.hpp"

namespace tidelock::launch {
namespace {

constexpr double kLongStall = 10;  // seconds
constexpr std::size_t kMostHoldups = 3;
constexpr std::size_t kMostRows = 8;

double steps_per_second(const Crew& crew) {
  return crew.spent.total() > 0 ? crew.steps * crew.ranks / crew.spent.total() : 0;
}

Json describe_progress(const Json& status, double steps) {
  std::size_t stalled = 0;
  double longest = 0;
  for (const Json& stall : status.at("stalls")) {
    if (stall.at("seconds") < kLongStall) continue;
    stalled += stall.at("ranks").size() + stall.at("held_up_by").size();
    longest = std::max<double>(longest, stall.at("seconds"));
  }
  const Json& ranks = status.at("rank_states");
  const auto unfinished = static_cast<std::size_t>(std::ranges::count_if(ranks, is_unfinished));
  const bool any_runs = std::ranges::any_of(ranks, [](const Json& rank) {
    return rank.at("state") == "running" || rank.at("state") == "waiting";
  });
  return {{"state", !any_runs || stalled >= unfinished ? "no"
                    : stalled > 0                      ? "partly"
                                                       : "yes"},
          {"steps_per_second", steps},
          {"stalled_ranks", stalled},
          {"stalled_seconds", longest}};
}

// These need no account of time to show, and come before all that does.
Json find_standstills(const Json& status) {
  Json found = Json::array();
  const auto add = [&](const char* cause, const Json& rank, const Json& host,
                       const std::string& text) {
    found.push_back({{"cause", cause},
                     {"rank", rank},
                     {"host", host},
                     {"groups", Json::array()},
                     {"share", 1.0},
                     {"text", text}});
  };
  std::set<Rank> awaited;
  bool has_deadlock = false;
  for (const Json& stall : status.at("stalls")) {
    for (const Rank rank : stall.at("held_up_by")) awaited.insert(rank);
    has_deadlock |= stall.at("held_up_by").empty() && stall.at("seconds") >= kLongStall;
  }
  std::set<std::string> silent;
  for (const Json& rank : status.at("rank_states")) {
    const std::string host = rank.at("host");
    if (rank.at("state") == "stopped" && awaited.contains(rank.at("rank"))) {
      add("rank", rank["rank"], host,
          formatted("rank {} on {}: it is {}", to_text(rank["rank"]), host,
                    describe_halt(rank.at("cause"))));
    }
    if (rank.at("state") == "unknown") silent.insert(host);
  }
  for (const Json& machine : status.at("machines")) {
    const std::string host = machine.at("name");
    if ((machine.at("state") == "unreachable" || machine.at("state") == "cut_off") &&
        silent.erase(host) > 0)
      add("machine", {}, host, formatted("machine {}: it does not answer", host));
  }
  if (has_deadlock) add("deadlock", {}, {}, "a deadlock: ranks wait only for each other");
  return found;
}

Json all_holdups(Json first, const Json& rest) {
  const Json standstills = first;
  for (const Json& holdup : rest) {
    const auto is_alike = [&](const Json& other) {
      return other.at("host") == holdup.at("host") && other.at("rank") == holdup.at("rank") &&
             other.at("cause") == holdup.at("cause");
    };
    if (std::ranges::none_of(standstills, is_alike)) first.push_back(holdup);
  }
  return first;
}

std::string progress_line(const Json& status) {
  const Json& progress = status.at("progress");
  const double steps = progress.at("steps_per_second");
  const std::string pace =
      steps > 0 ? formatted(", {:.{}f} steps a second", steps, steps < 10 ? 2 : 0) : "";
  if (progress.at("stalled_ranks") == 0)
    return progress.at("state") == "yes" ? "yes" + pace : "no, no rank runs";
  return formatted(
      "{}{}; a wait among {} has lasted {:.0f} s", progress.at("state").get<std::string>(), pace,
      counted(progress.at("stalled_ranks"), "rank"), progress.at("stalled_seconds").get<double>());
}

std::string queue_lines(const Json& windows) {
  std::string lines;
  for (const Json& each : windows) {
    if (!each.contains("tasks")) continue;
    lines += formatted("  queue {}: {} of {} done, and {} begun\n",
                       printable(to_text(each.at("name"))), to_text(each.at("done")),
                       counted(each.at("tasks"), "task"), to_text(each.at("begun")));
  }
  return lines;
}

std::string holdup_lines(const Json& holdups) {
  Strings lines;
  for (const Json& holdup : holdups) {
    if (lines.size() < kMostHoldups) lines.push_back(printable(holdup.at("text")));
  }
  if (holdups.size() > lines.size())
    lines.push_back(formatted("{} more", holdups.size() - lines.size()));
  return lines.empty() ? "nobody" : formatted("{}", fmt::join(lines, "\n  and "));
}

// Of many, those that wait least and most.
std::string share_rows(const Json& all) {
  std::vector<std::pair<std::string, Spent>> rows;
  for (const Json& each : all) {
    if (each.contains("recent") && each["recent"].get<Spent>().total() > 0)
      rows.emplace_back(printable(each.at("name")), each["recent"]);
  }
  if (rows.size() > kMostRows) {
    std::ranges::stable_sort(rows, {},
                             [](const auto& row) { return row.second.share(&Spent::waiting); });
  }
  std::string lines;
  for (std::size_t i = 0; i < rows.size(); ++i) {
    if (i == kMostRows / 2 && rows.size() > kMostRows) {
      lines += formatted("  ... {} between these\n", rows.size() - kMostRows);
      i = rows.size() - kMostRows / 2;
    }
    lines += formatted("  {}: {}\n", rows[i].first, describe_shares(rows[i].second));
  }
  return lines;
}

}  // namespace

void add_time(Json& status, const std::vector<Json>& books) {
  std::vector<Crew> crews;
  std::map<std::string, std::string> slow;
  std::map<std::string, LinkUse> links;
  std::map<std::string, double> paces;
  LossCost cost(status.at("checkpoints"), status.at("mirrored_windows"), status.at("seconds"));
  Spent recent;
  Spent spent;
  double steps = 0;
  for (std::size_t id = 0; id < books.size(); ++id) {
    if (books[id].is_null()) continue;
    Json& machine = status["machines"][id];
    if (machine.contains("slow")) slow[machine.at("name")] = machine["slow"].at("reason");
    links[machine.at("name")] = machine["link"] = books[id].at("link");
    Spent own;
    for (const Json& each : books[id].at("crews")) {
      Crew& crew = crews.emplace_back(each.get<Crew>());
      crew.host = machine.at("name");
      own.add(crew.spent);
      steps += steps_per_second(crew);
      paces[crew.group] += steps_per_second(crew);
      cost.add(crew.group, each.at("unsaved"));
    }
    machine.update({{"spent", books[id].at("spent")}, {"recent", own}, {"shares", shares_of(own)}});
    recent.add(own);
    spent.add(books[id].at("spent"));
  }
  slow.merge(find_full_links(links));
  Json groups = Json::array();
  for (const Crew& sum : sum_by_group(crews)) {
    groups.push_back({{"name", sum.group},
                      {"recent", sum.spent},
                      {"shares", shares_of(sum.spent)},
                      {"steps_per_second", paces[sum.group]}});
  }
  status.update({{"spent", spent},
                 {"recent", recent},
                 {"shares", shares_of(recent)},
                 {"groups", groups},
                 {"progress", describe_progress(status, steps)},
                 {"held_up_by", all_holdups(find_standstills(status), find_holdups(crews, slow))},
                 {"loss_cost", cost.describe()}});
}

std::string time_headlines(const Json& status) {
  return formatted("Progress: {}\n{}Held up by: {}\nWork not saved: {}\n", progress_line(status),
                   queue_lines(status.at("mirrored_windows")),
                   holdup_lines(status.at("held_up_by")),
                   printable(describe_loss_cost(status.at("loss_cost"))));
}

std::string time_lines(const Json& status) {
  return formatted("Time, in the last 10 s: {}\n{}{}", describe_shares(status.at("recent")),
                   status.at("machines").size() > 1 ? share_rows(status.at("machines")) : "",
                   share_rows(status.at("groups")));
}

}  // namespace tidelock::launch
