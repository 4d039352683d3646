#include "launch/watch/narrator.hpp"

#include <fmt/chrono.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>

#include "launch/system/process.hpp"
#include "launch/watch/words.hpp"

namespace tidelock::launch {
namespace {

// Records of one kind and cause.
struct Group {
  std::string event;
  std::string cause;
  double time = 0;
  std::size_t count = 0;
  std::vector<Rank> ranks;
  std::vector<Rank> targets;
  Strings hosts;
  Strings observers;
  double longest_s = 0;
  std::uint64_t bytes = 0;
  std::size_t waiters = 0;
};

void add_once(Strings& names, const std::string& name) {
  if (std::ranges::find(names, name) == names.end()) names.push_back(name);
}

void add(Group& group, const Json& record) {
  ++group.count;
  if (record.contains("rank")) group.ranks.push_back(record["rank"]);
  for (const Json& rank : record.value("ranks", Json::array())) group.ranks.push_back(rank);
  if (record.contains("target")) group.targets.push_back(record["target"]);
  add_once(group.hosts, record.at("host"));
  add_once(group.observers, record.at("seen_by"));
  group.longest_s = std::max(group.longest_s, record.value("seconds", 0.0));
  group.bytes += record.value("bytes", std::uint64_t{0});
  group.waiters = std::max(group.waiters, record.value("waiters", std::size_t{0}));
}

std::string machine_line(const Group& group) {
  const bool many = group.hosts.size() > 1;
  const std::string who =
      fmt::format("{} {}", many ? "machines" : "machine", list_names(group.hosts));
  const std::string ranks = list_ranks(group.ranks);
  const char* is = many ? "are" : "is";
  if (group.event == "machine_crashed") return fmt::format("{} crashed, with {}", who, ranks);
  if (group.event == "machine_unreachable") {
    return fmt::format("{}, with {}, {} unreachable from {} and may return", who, ranks, is,
                       list_names(group.observers));
  }
  const std::string when = fmt::format("{:.1f} s after being found unreachable", group.longest_s);
  if (group.event == "machine_live") return fmt::format("{} {} back, {}", who, is, when);
  if (group.event == "machine_cut_off") {
    return fmt::format("{} {} still silent {}, and the side of {} has no majority to expel anyone",
                       who, is, when, list_names(group.observers));
  }
  return fmt::format("{} {} expelled, with {}, {}", who, many ? "were" : "was", ranks, when);
}

std::string duration(double seconds) {
  return seconds < 1 ? fmt::format("{:.0f} ms", seconds * 1000) : fmt::format("{:.1f} s", seconds);
}

std::string rank_line(const Group& group) {
  const std::string who = fmt::format("{} on {}", list_ranks(group.ranks), list_names(group.hosts));
  if (group.event == "rank_failed") {
    return fmt::format("{} {}{}", who, group.count > 1 ? "each " : "", group.cause);
  }
  const std::string where = "at " + list_ranks(group.targets);
  const std::string why = boost::replace_all_copy(group.cause, "_", " ");
  const std::string time = (group.count > 1 ? "up to " : "") + duration(group.longest_s);
  if (group.event == "lock_reclaimed") {
    return fmt::format("reclaimed {} {} from {} ({}), {} after the last use; {} unacknowledged",
                       counted(group.count, "lock"), where, who, why, time,
                       counted(group.bytes, "byte"));
  }
  if (group.event == "waiter_dropped") {
    return fmt::format("dropped {} ({}) from the queue {}", who, why, where);
  }
  if (group.event == "operation_refused") {
    return fmt::format("refused {} {}: the lock had been reclaimed", who, where);
  }
  return fmt::format("{} held a lock {} for 30 s or more, last used {} ago, with {} waiting", who,
                     where, time, group.waiters);
}

Group& group_for(std::vector<Group>& groups, const std::string& event, const std::string& cause) {
  for (Group& group : groups) {
    if (group.event == event && group.cause == cause) return group;
  }
  return groups.emplace_back(Group{event, cause});
}

}  // namespace

Strings narrate(const std::vector<Json>& records) {
  std::vector<Group> groups;
  for (const Json& record : records) {
    Group& group = group_for(groups, record.at("event"), record.value("cause", ""));
    if (group.count == 0) group.time = record.at("time");
    add(group, record);
  }
  Strings lines;
  for (const Group& group : groups) {
    lines.push_back(
        fmt::format("{:%T} {}", fmt::localtime(static_cast<std::time_t>(group.time)),
                    group.event.starts_with("machine_") ? machine_line(group) : rank_line(group)));
  }
  return lines;
}

Strings narrate_losses(const Plan& plan, const Json& outcome) {
  std::map<Rank, std::string> causes;
  for (const Json& entry : outcome.at("lost_machines")) {
    const protocol::MachineState state = entry.at(1);
    const char* cause = state == protocol::MachineState::kCrashed    ? "machine crashed"
                        : state == protocol::MachineState::kExpelled ? "machine was expelled"
                                                                     : "machine was unreachable";
    for (const Rank rank : plan.ranks_on(entry.at(0))) causes[rank] = cause;
  }
  for (const Json& entry : outcome.at("failed_ranks")) {
    causes[entry.at(0)] = describe_wait_status(entry.at(1));
  }
  std::vector<Group> groups;
  for (const auto& [rank, cause] : causes) {
    Group& group = group_for(groups, "lost", cause);
    group.ranks.push_back(rank);
    add_once(group.hosts, plan.hosts[plan.machine_of[rank]].name);
  }
  Strings lines;
  for (const Group& group : groups) {
    lines.push_back(fmt::format("lost {} on {}: {}", list_ranks(group.ranks, SIZE_MAX),
                                list_names(group.hosts), group.cause));
  }
  return lines;
}

}  // namespace tidelock::launch
