#include "launch/watch/narrator.hpp"

#include <fmt/chrono.h>

#include <algorithm>

#include "base/format.hpp"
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
  std::vector<Rank> teams;
  Strings hosts;
  Strings observers;
  Strings checkpoints;
  std::string reason;  // the last one
  double longest_s = 0;
  std::uint64_t bytes = 0;
  std::size_t waiters = 0;
  bool is_of_mirrors = false;  // whose names are in `checkpoints`
};

void add_once(Strings& names, const std::string& name) {
  if (std::ranges::find(names, name) == names.end()) names.push_back(name);
}

void add(Group& group, const Json& record) {
  ++group.count;
  if (record.contains("rank")) group.ranks.push_back(record["rank"]);
  for (const Json& rank : record.value("ranks", Json::array())) group.ranks.push_back(rank);
  if (record.contains("target")) group.targets.push_back(record["target"]);
  if (record.contains("team")) group.teams.push_back(record["team"]);
  if (record.contains("name")) add_once(group.checkpoints, to_text(record["name"]));
  if (group.is_of_mirrors && record.contains("window"))
    add_once(group.checkpoints, to_text(record["window"]));
  add_once(group.hosts, record.at("host"));
  for (const Json& host : record.value("hosts", Json::array())) add_once(group.hosts, host);
  add_once(group.observers, record.at("seen_by"));
  group.reason = record.value("reason", "");
  group.longest_s = std::max(group.longest_s, record.value("seconds", 0.0));
  group.bytes += record.value("bytes", std::uint64_t{0});
  group.waiters = std::max(group.waiters, record.value("waiters", std::size_t{0}));
}

std::string machine_line(const Group& group) {
  const bool many = group.hosts.size() > 1;
  const std::string who =
      formatted("{} {}", many ? "machines" : "machine", list_names(group.hosts));
  const std::string ranks = list_ranks(group.ranks);
  const char* is = many ? "are" : "is";
  if (group.event == "machine_joined") return formatted("{} joined the job", who);
  if (group.event == "machine_retired")
    return formatted("{} {} drained, and left the job", who, many ? "were" : "was");
  if (group.event == "machine_crashed") return formatted("{} crashed, with {}", who, ranks);
  if (group.event == "machine_unreachable") {
    return formatted("{}, with {}, {} unreachable from {} and may return", who, ranks, is,
                     list_names(group.observers));
  }
  if (group.event == "machine_slow") return formatted("{} {} slow: {}", who, is, group.reason);
  if (group.event == "machine_recovered") return formatted("{} {} up to speed again", who, is);
  if (group.event == "machine_draining") return formatted("{} {} draining", who, is);
  if (group.event == "machine_undrained") return formatted("{} {} no longer draining", who, is);
  if (group.event == "link_stuck") {
    return formatted("the link from {} to {} is stuck: {}", list_names(group.observers),
                     list_names(group.hosts), group.cause);
  }
  const std::string when = formatted("{:.1f} s after being found unreachable", group.longest_s);
  if (group.event == "machine_live") return formatted("{} {} back, {}", who, is, when);
  if (group.event == "machine_cut_off") {
    return formatted("{} {} still silent {}, and the side of {} has no majority to expel anyone",
                     who, is, when, list_names(group.observers));
  }
  return formatted("{} {} expelled, with {}, {}", who, many ? "were" : "was", ranks, when);
}

std::string checkpoint_line(const Group& group) {
  if (group.checkpoints.empty()) return group.cause;
  const std::string news =
      group.event == "checkpoint_folder"    ? "not restored, because " + group.cause
      : group.event == "checkpoint_put_off" ? "not saved, since a machine is short of memory; the "
                                              "last save stays, and a later offer will be tried"
      : group.event == "checkpoint_unwritten" ? "not written to disk"
      : group.event == "checkpoint_lost"      ? describe_lost_checkpoint(group.cause)
      : group.event == "checkpoint_at_risk"
          ? (group.is_of_mirrors ? "a copy is lost" : "down to one copy")
      : group.is_of_mirrors ? "on enough machines again"
                            : "on two machines again";
  return formatted("{}{} {}: {}", group.is_of_mirrors ? "mirrored window" : "checkpoint",
                   group.checkpoints.size() > 1 ? "s" : "", list_names(group.checkpoints), news);
}

std::string team_line(const Group& group) {
  const std::string who = list_numbers("team", group.teams);
  const bool many = std::ranges::min(group.teams) != std::ranges::max(group.teams);
  if (group.event == "team_started")
    return formatted("{} started again on {}", who, list_names(group.hosts));
  if (group.event == "team_waiting")
    return formatted("{} {} for free slots; tidelock add brings more", who,
                     many ? "wait" : "waits");
  return formatted("{} {} ended because {}{}", who, many ? "were" : "was",
                   !group.reason.starts_with("rank ") ? ""
                   : many                             ? "their "
                                                      : "its ",
                   group.reason);
}

std::string duration(double seconds) {
  return seconds < 1 ? formatted("{:.0f} ms", seconds * 1000) : formatted("{:.1f} s", seconds);
}

std::string rank_line(const Group& group) {
  if (group.event == "leftovers_killed") {
    return formatted("killed what ranks on {} left running, with any output that it held: {}",
                     list_names(group.hosts), group.cause);
  }
  const std::string who = formatted("{} on {}", list_ranks(group.ranks), list_names(group.hosts));
  if (group.event == "rank_failed") {
    return formatted("{} {}", who, said_of_ranks(group.count, group.cause));
  }
  if (group.event == "rank_joined") return formatted("started {}", who);
  if (group.event == "rank_stopped") {
    return formatted("{} {} been {} for {:.0f} s; see tidelock status", who,
                     group.count > 1 ? "have" : "has", describe_halt(group.cause), group.longest_s);
  }
  if (group.event == "rank_resumed")
    return formatted("{} resumed after {:.0f} s", who, group.longest_s);
  const std::string where =
      "at " + (group.is_of_mirrors ? list_names(group.checkpoints) : list_ranks(group.targets));
  std::string why = group.cause;
  std::ranges::replace(why, '_', ' ');
  const std::string time = (group.count > 1 ? "up to " : "") + duration(group.longest_s);
  if (group.event == "lock_reclaimed") {
    return formatted("reclaimed {} {} from {} ({}), {} after the last use; {} unacknowledged",
                     counted(group.count, "lock"), where, who, why, time,
                     counted(group.bytes, "byte"));
  }
  if (group.event == "waiter_dropped") {
    return formatted("dropped {} ({}) from the queue {}", who, why, where);
  }
  if (group.event == "operation_refused") {
    return formatted("refused {} {}: the lock had been reclaimed", who, where);
  }
  return formatted("{} held a lock {} for 30 s or more, last used {} ago, with {} waiting", who,
                   where, time, group.waiters);
}

// Teams share a line only if one event has struck them.
std::string cause_of(const Json& record) {
  return record.at("event") == "team_ended" ? record.value("reason", "")
                                            : record.value("cause", record.value("on_disk", ""));
}

// News of a `machine` joins no line that comes before other news of it.
Group& group_for(std::vector<Group>& groups, const std::string& event, const std::string& cause,
                 const std::string& machine = "", bool is_of_mirrors = false) {
  for (std::size_t i = groups.size(); i-- > 0;) {
    Group& group = groups[i];
    if (group.event == event && group.cause == cause && group.is_of_mirrors == is_of_mirrors)
      return group;
    const bool of_machines = event.starts_with("machine_") && group.event.starts_with("machine_");
    if (of_machines && std::ranges::find(group.hosts, machine) != group.hosts.end()) break;
  }
  return groups.emplace_back(Group{.event = event, .cause = cause, .is_of_mirrors = is_of_mirrors});
}

}  // namespace

std::string describe_lost_checkpoint(const std::string& on_disk) {
  if (on_disk == "yes") return "no longer in memory, but safe on disk";
  return on_disk == "maybe" ? "lost from memory; a restore gives the save on disk, if there is one"
                            : "lost";
}

Strings narrate(const std::vector<Json>& records) {
  std::vector<Group> groups;
  for (const Json& record : records) {
    Group& group = group_for(groups, record.at("event"), cause_of(record), record.at("host"),
                             record.value("mirrored", false));
    if (group.count == 0) group.time = record.at("time");
    add(group, record);
  }
  // Another machine tells of a team's start than of the end before it, and may be quicker.
  std::stable_partition(groups.begin(), groups.end(),
                        [](const Group& group) { return group.event != "team_started"; });
  Strings lines;
  for (const Group& group : groups) {
    const auto time = static_cast<std::time_t>(group.time);
    const bool of_machines = group.event.starts_with("machine_") || group.event == "link_stuck";
    lines.push_back(formatted("{:%T} {}", *std::localtime(&time),
                              of_machines                               ? machine_line(group)
                              : group.event.starts_with("team_")        ? team_line(group)
                              : !group.event.starts_with("checkpoint_") ? rank_line(group)
                                                                        : checkpoint_line(group)));
  }
  return lines;
}

Strings narrate_losses(const Plan& plan, const Json& outcome) {
  std::map<Rank, std::pair<MachineId, std::string>> losses;
  for (const Json& entry : outcome.at("lost_machines")) {
    const protocol::MachineState state = entry.at(1);
    const char* cause = state == protocol::MachineState::kCrashed    ? "machine crashed"
                        : state == protocol::MachineState::kExpelled ? "machine was expelled"
                                                                     : "machine was unreachable";
    for (const Rank rank : entry.at(2)) losses[rank] = {entry.at(0), cause};
  }
  for (const Json& entry : outcome.at("failed_ranks")) {
    losses[entry.at(0)] = {entry.at(2), describe_wait_status(entry.at(1))};
  }
  std::vector<Group> groups;
  for (const auto& [rank, loss] : losses) {
    const auto& [machine, cause] = loss;
    Group& group = group_for(groups, "lost", cause);
    group.ranks.push_back(rank);
    const std::size_t first = plan.first_hosts();
    add_once(group.hosts, machine < first
                              ? plan.hosts[machine].name
                              : outcome.at("added").at(machine - first).get<std::string>());
  }
  Strings lines;
  for (const Group& group : groups) {
    lines.push_back(formatted("lost {} on {}: {}", list_ranks(group.ranks, SIZE_MAX),
                              list_names(group.hosts),
                              said_of_ranks(group.ranks.size(), group.cause)));
  }
  return lines;
}

}  // namespace tidelock::launch
