#include "launch/report/time_history.hpp"

#include <algorithm>

#include "launch/tool/loss_cost.hpp"

namespace tidelock::launch {

Spent TimeHistory::Machine::spent_until(double time) const {
  const auto after = std::ranges::upper_bound(samples, time, {}, &Sample::time);
  if (after == samples.begin()) return {};
  const Sample& before = after[-1];
  if (after == samples.end()) return before.spent;
  return Spent(before.spent)
      .add(after->spent - before.spent, (time - before.time) / (after->time - before.time));
}

bool TimeHistory::take(std::size_t job, const Event& event) {
  for (std::size_t i = 0; event.machine && i < event.crews.size(); ++i)
    (crews[{job, *event.machine, event.crews[i].world}] = event.crews[i]).host = event.host;
  if (event.kind == "time_spent" && event.machine) {
    Machine& machine = machines[{job, *event.machine}];
    if (machine.samples.empty())
      machine = {.job = job, .host = event.host, .samples = {{event.time - event.seconds, {}}}};
    machine.samples.push_back({event.time, event.spent});
    machine.last = event;
  } else if (event.kind == "save") {
    saves.push_back({job, event});
  } else if (event.kind == "restarted") {
    restarts.push_back({job, event});
  } else if (event.team && (event.kind == "team_started" || event.kind == "team_ended")) {
    const auto entry =
        attempts.try_emplace({*event.team, job, event.attempt}, Attempt{job, event.time});
    if (event.kind == "team_ended") entry.first->second.end = event;
  } else {
    return event.kind == "crews_ended";
  }
  return true;
}

Spent TimeHistory::spent() const {
  Spent all;
  for (const auto& [key, machine] : machines) all.add(machine.last.spent);
  return all;
}

std::vector<Crew> TimeHistory::crews_of(std::optional<std::size_t> job) const {
  std::vector<Crew> all;
  for (const auto& [key, crew] : crews) {
    if (!job || std::get<0>(key) == *job) all.push_back(crew);
  }
  return all;
}

double TimeHistory::computed_in_vain() const {
  const Spent all = spent();
  double lost = 0;
  for (const auto& [job, restart] : restarts)
    lost += restart.is_upper_bound ? 0 : restart.seconds_lost * restart.size;
  return lost > 0 ? all.computing * std::min(lost / (all.total() - all.recovering), 1.0) : 0;
}

double TimeHistory::useful_share() const {
  const Spent all = spent();
  return all.total() > 0 ? (all.computing - computed_in_vain()) / all.total() : 0;
}

Json TimeHistory::loss_cost(std::size_t job, double start, double now) const try {
  // A machine that has told nothing while another told twice has gone.
  double since = 0;
  for (const auto& [key, machine] : machines) {
    if (machine.job == job && machine.samples.size() > 2)
      since = std::max(since, machine.samples.end()[-3].time);
  }
  Json checkpoints = Json::array();
  Json mirrors = Json::array();
  std::vector<const Json*> unsaved;
  for (const auto& [key, machine] : machines) {
    if (machine.job != job || machine.last.time < since) continue;
    for (const Json& each : machine.last.checkpoints) checkpoints.push_back(each);
    for (const Json& each : machine.last.mirrors) mirrors.push_back(each);
    if (!machine.last.unsaved.is_null()) unsaved.push_back(&machine.last.unsaved);
  }
  LossCost cost(checkpoints, mirrors, now - start);
  for (const Json* each : unsaved) cost.add(each->value("group", ""), *each);
  describe_loss_cost(cost.describe());  // a damaged record fails here, and not in print
  return cost.describe();
} catch (const Json::exception&) {
  return LossCost(Json::array(), Json::array(), 0).describe();
}

}  // namespace tidelock::launch
