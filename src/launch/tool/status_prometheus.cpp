// A job's status in Prometheus's text format.

#include <algorithm>
#include <map>

#include "base/format.hpp"
#include "launch/tool/stalls.hpp"
#include "launch/tool/status.hpp"
#include "launch/watch/time_spent.hpp"

namespace tidelock::launch {
namespace {

// The format has three escapes, and takes any other character as it is.
std::string label_value(const Json& text) {
  std::string value = "\"";
  for (const char each : text.get<std::string>()) {
    if (each == '"' || each == '\\' || each == '\n') value += '\\';
    value += each == '\n' ? 'n' : each;
  }
  return value + '"';
}

// The format wants each metric's samples together, whatever the order in which they are found.
class Metrics {
 public:
  explicit Metrics(const Json& job) : job_label_("job_id=" + label_value(job)) {}

  void add(const std::string& name, std::string_view help, const std::string& labels,
           const Json& value) {
    std::string& lines = metrics_[name];
    if (lines.empty()) {
      lines = formatted("# HELP tidelock_{0} {1}\n# TYPE tidelock_{0} {2}\n", name, help,
                        name.ends_with("_total") ? "counter" : "gauge");
    }
    lines += formatted("tidelock_{}{{{}{}}} {}\n", name, job_label_, labels, to_text(value));
  }

  std::string text() const {
    std::string all;
    for (const auto& [name, lines] : metrics_) all += lines;
    return all;
  }

 private:
  std::string job_label_;
  std::map<std::string, std::string> metrics_;
};

void add_by_kind(Metrics& metrics, const std::string& name, std::string_view help,
                 const std::string& labels, const Json& figures) {
  for (const Spent::Kind& kind : Spent::kKinds)
    metrics.add(name, help, formatted("{},kind=\"{}\"", labels, kind.name), figures.at(kind.name));
}

void add_time(Metrics& metrics, const Json& status) {
  const Json& progress = status.at("progress");
  metrics.add("progress", "1 for whether the job gets on: yes, partly or no.",
              ",state=" + label_value(progress.at("state")), 1);
  metrics.add("steps_per_second", "Steps that programs offered, over the last 10 s.", "",
              progress.at("steps_per_second"));
  add_by_kind(metrics, "time_share", "Of all ranks' time in the last 10 s.", "",
              status.at("shares"));
  for (const Json& group : status.at("groups")) {
    add_by_kind(metrics, "group_time_share", "Of a team's or member's time in the last 10 s.",
                ",group=" + label_value(group.at("name")), group.at("shares"));
  }
  for (const Json& holdup : status.at("held_up_by")) {
    std::string labels = ",cause=" + label_value(holdup.at("cause"));
    if (!holdup.at("host").is_null()) labels += ",host=" + label_value(holdup["host"]);
    if (!holdup.at("rank").is_null()) labels += formatted(",rank=\"{}\"", to_text(holdup["rank"]));
    metrics.add("held_up_share", "The share of the others' time that a cause costs them.", labels,
                holdup.at("share"));
  }
  for (const auto& [where, cost] : status.at("loss_cost").items()) {
    if (cost.is_null()) continue;
    const std::string label = ",where=" + label_value(where);
    metrics.add("unsaved_seconds", "The most work that any ranks have done since a save.", label,
                cost.at("seconds"));
    if (!cost.at("steps").is_null())
      metrics.add("unsaved_steps", "The same in steps.", label, cost["steps"]);
  }
}

void add_machine(Metrics& metrics, const Json& machine) {
  const std::string host = ",host=" + label_value(machine.at("name"));
  metrics.add("machine_state", "1 for the state that each machine is in.",
              host + ",state=" + label_value(machine.at("state")), 1);
  metrics.add("machine_health", "1 for each machine's health: good, slow or draining.",
              host + ",health=" + label_value(machine.at("health")), 1);
  if (machine.contains("slow")) {
    metrics.add("machine_slow", "1 for the cause of each slow machine.",
                host + ",cause=" + label_value(machine["slow"].at("cause")), 1);
  }
  if (!machine.at("answered")) return;
  if (machine.contains("spent")) {
    add_by_kind(metrics, "rank_seconds_total", "The time of this machine's ranks.", host,
                machine["spent"]);
    add_by_kind(metrics, "machine_time_share", "Of its ranks' time in the last 10 s.", host,
                machine.at("shares"));
  }
  for (const auto& [name, total] : machine.at("totals").items()) {
    const bool of_ranks = name.starts_with("message") || name == "collectives";
    const char* whose = of_ranks ? "of this machine's ranks" : "at this machine's windows";
    metrics.add(name + "_total", formatted("The {} {}.", name, whose), host, total);
  }
}

void add_lock(Metrics& metrics, const Json& lock) {
  const std::string place = formatted(",window={},target=\"{}\"", label_value(lock.at("window")),
                                      to_text(lock.at("target")));
  const auto longest = [](const Json& users) {
    double seconds = 0;
    for (const Json& user : users) seconds = std::max<double>(seconds, user.at("seconds"));
    return seconds;
  };
  metrics.add("lock_waiters", "Ranks that wait for the lock.", place, lock.at("waiters").size());
  metrics.add("lock_held_seconds", "The longest that a present holder has had the lock.", place,
              longest(lock.at("holders")));
  metrics.add("lock_wait_seconds", "The longest that a present waiter has waited.", place,
              longest(lock.at("waiters")));
  metrics.add("open_reports", "Reclaim reports that no holder has retired.", place,
              lock.at("reports").size());
}

void add_checkpoint(Metrics& metrics, const Json& checkpoint) {
  const std::string name = ",name=" + label_value(checkpoint.at("name"));
  metrics.add("checkpoint_step", "The step that it saved.", name, checkpoint.at("step"));
  metrics.add("checkpoint_copies", "2, 1, or 0 once it is lost.", name, checkpoint.at("copies"));
  metrics.add("checkpoint_age_seconds", "Time since it was saved.", name, checkpoint.at("seconds"));
  if (checkpoint.value("disk_step", -1) < 0) return;
  metrics.add("checkpoint_disk_step", "The step of its last save on disk.", name,
              checkpoint["disk_step"]);
  metrics.add("checkpoint_disk_age_seconds", "Time since that save was made.", name,
              checkpoint.at("disk_seconds"));
}

void add_queue(Metrics& metrics, const Json& queue) {
  const std::string name = ",name=" + label_value(queue.at("name"));
  metrics.add("queue_tasks", "All its tasks.", name, queue.at("tasks"));
  metrics.add("queue_tasks_done", "Those that have a result.", name, queue.at("done"));
  metrics.add("queue_tasks_begun", "Those that were handed out, and have none.", name,
              queue.at("begun"));
}

}  // namespace

std::string status_for_prometheus(const Json& status) {
  Metrics metrics(status.at("job"));
  metrics.add("ranks", "Ranks that the job started with.", "", status.at("ranks"));
  metrics.add("failed_ranks", "Ranks whose windows are lost.", "",
              status.at("lost_windows").size());
  metrics.add("running_seconds", "Time since the job started.", "", status.at("seconds"));
  metrics.add("operations_per_second", "Over the whole job.", "",
              status.at("per_second").value("operations", 0.0));
  metrics.add("messages_per_second", "Over the whole job.", "",
              status.at("per_second").value("messages", 0.0));
  for (const char* state : {"stopped", "waiting", "spare"}) {
    const auto count = std::ranges::count_if(
        status.at("rank_states"), [&](const Json& rank) { return rank.at("state") == state; });
    metrics.add(formatted("{}_ranks", state), formatted("Ranks whose state is {}.", state), "",
                count);
  }
  double longest_stall = longest_wait_in_finalize(status.at("rank_states"));
  for (const Json& stall : status.at("stalls"))
    longest_stall = std::max<double>(longest_stall, stall.at("seconds"));
  metrics.add("stall_seconds", "The longest present wait of one rank for another.", "",
              longest_stall);
  add_time(metrics, status);
  std::map<std::string, const Json*> latest;  // a host that has joined again keeps its name
  for (const Json& machine : status.at("machines")) latest[machine.at("name")] = &machine;
  for (const Json& machine : status.at("machines")) {
    if (latest[machine.at("name")] == &machine) add_machine(metrics, machine);
  }
  for (const Json& lock : status.at("locks")) add_lock(metrics, lock);
  for (const Json& checkpoint : status.at("checkpoints")) add_checkpoint(metrics, checkpoint);
  for (const Json& window : status.at("mirrored_windows")) {
    if (window.contains("tasks")) add_queue(metrics, window);
  }
  return metrics.text();
}

}  // namespace tidelock::launch
