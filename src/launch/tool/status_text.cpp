// A job's status for people.

#include <map>

#include "base/format.hpp"
#include "launch/tool/status.hpp"
#include "launch/tool/time_status.hpp"
#include "launch/watch/narrator.hpp"
#include "launch/watch/printable.hpp"
#include "launch/watch/words.hpp"

namespace tidelock::launch {
namespace {

constexpr std::size_t kMostListed = 5;

std::string text(const Json& value) { return printable(value); }

std::string health_lines(const Json& machines) {
  std::string lines;
  for (const Json& machine : machines) {
    if (machine.at("state") != "live" && machine.at("state") != "unreachable") continue;
    const std::string name = machine.at("name");
    if (machine.at("health") == "draining") lines += formatted("  {} is draining\n", name);
    if (machine.contains("slow")) {
      lines += formatted("  {} is slow: {}\n", name, text(machine["slow"].at("reason")));
    }
  }
  return lines;
}

std::string machine_lines(const Json& machines) {
  std::map<std::string, std::pair<Strings, std::vector<Rank>>> by_state;
  for (const Json& machine : machines) {
    std::string state = machine.at("state");
    if (state == "live" && !machine.at("answered")) state = "live, but did not answer";
    auto& [names, ranks] = by_state[state];
    names.push_back(machine.at("name"));
    for (const Rank rank : machine.at("ranks")) ranks.push_back(rank);
  }
  std::string lines;
  for (const auto& [state, members] : by_state) {
    const auto& [names, ranks] = members;
    const std::string listed =
        state == "live" ? list_names(names) : formatted("{}", fmt::join(names, ", "));
    lines += formatted("  {} {}: {}, with {}\n", names.size(), state, listed, list_ranks(ranks));
  }
  return lines + health_lines(machines);
}

std::string list_users(const Json& users) {
  if (users.empty()) return "nobody";
  Strings items;
  for (const Json& user : users) {
    if (items.size() == kMostListed) break;
    items.push_back(formatted("rank {} ({}, {:.1f} s)", user.at("rank").get<Rank>(),
                              user.at("exclusive") ? "exclusive" : "shared",
                              user.at("seconds").get<double>()));
  }
  if (users.size() > items.size())
    items.push_back(formatted("{} more", users.size() - items.size()));
  return formatted("{}", fmt::join(items, ", "));
}

std::string checkpoint_lines(const Json& checkpoints) {
  std::string lines = checkpoints.empty() ? "" : "Checkpoints:\n";
  for (const Json& each : checkpoints) {
    const int copies = each.at("copies");
    lines += formatted(
        "  {}: {}\n", printable(to_text(each.at("name"))),
        copies == 0
            ? describe_lost_checkpoint(each.value("on_disk", ""))
            : formatted("step {}, {:.0f} s old, {:.1f} MB, {}", to_text(each.at("step")),
                        each.at("seconds").get<double>(), each.at("bytes").get<double>() / 1e6,
                        copies == 1 ? "one copy" : "two copies"));
  }
  return lines;
}

std::string mirror_lines(const Json& status) {
  const Json& windows = status.at("mirrored_windows");
  std::string lines = windows.empty() ? "" : "Mirrored windows and queues:\n";
  for (const Json& each : windows) {
    Strings hosts;
    for (const MachineId id : each.at("machines")) {
      if (id < status.at("machines").size()) hosts.push_back(status["machines"][id].at("name"));
    }
    lines += formatted("  {}: {} on {}\n", printable(to_text(each.at("name"))),
                       counted(each.at("bytes"), "byte"), fmt::join(hosts, ", "));
    if (!each.at("waiters").empty()) {
      lines += formatted("    held by {}\n    awaited by {}\n", list_users(each.at("holders")),
                         list_users(each.at("waiters")));
    }
    if (const std::size_t reports = each.at("reports").size(); reports > 0)
      lines += formatted("    {}\n", counted(reports, "open report"));
  }
  return lines;
}

}  // namespace

std::string status_as_text(const Json& status) {
  std::string contended;
  std::string reports;
  for (const Json& lock : status.at("locks")) {
    const std::string place = formatted("  rank {} on {}, window {}", lock.at("target").get<Rank>(),
                                        text(lock.at("host")), text(lock.at("window")));
    if (!lock.at("waiters").empty()) {
      contended += formatted("{}\n    held by {}\n    awaited by {}\n", place,
                             list_users(lock.at("holders")), list_users(lock.at("waiters")));
    }
    for (const Json& report : lock.at("reports")) {
      reports += formatted("{}: rank {} ({}) left {} in {}\n", place, report.at("rank").get<Rank>(),
                           text(report.at("cause")), counted(report.at("bytes"), "byte"),
                           counted(report.at("ranges"), "range"));
    }
  }
  const Json& lost = status.at("lost_windows");
  const Json& rates = status.at("per_second");
  const Json& totals = status.at("totals");
  const auto section = [](const std::string& lines) {
    return lines.empty() ? " none\n" : "\n" + lines;
  };
  return formatted(
      "Job {}: {}, {}, running for {:.0f} s, as seen by {}\n"
      "{}{}"
      "Machines:\n{}"
      "Lost windows: {}\n"
      "{}"
      "Contended locks:{}"
      "Open reports:{}"
      "{}"
      "Per second: {:.0f} operations, {:.0f} epochs, {:.1f} MB\n"
      "Messages per second: {:.0f} with {:.1f} MB, and {:.0f} collective calls\n"
      "So far: {}, {}, {}\n",
      text(status.at("job")), text(status.at("program")), counted(status.at("ranks"), "rank"),
      status.at("seconds").get<double>(), text(status.at("seen_by")), time_headlines(status),
      time_lines(status), machine_lines(status.at("machines")),
      lost.empty() ? "none" : "those of " + list_ranks(lost), rank_summary(status),
      section(contended), section(reports),
      checkpoint_lines(status.at("checkpoints")) + mirror_lines(status),
      rates.value("operations", 0.0), rates.value("epochs", 0.0), rates.value("bytes", 0.0) / 1e6,
      rates.value("messages", 0.0), rates.value("message_bytes", 0.0) / 1e6,
      rates.value("collectives", 0.0), counted(totals.value("operations", 0UL), "operation"),
      counted(totals.value("reclaims", 0UL), "reclaim"),
      counted(totals.value("refusals", 0UL), "refusal"));
}

}  // namespace tidelock::launch
