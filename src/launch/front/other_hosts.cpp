#include "launch/front/other_hosts.hpp"

#include <algorithm>

#include "launch/link/pulse.hpp"

namespace tidelock::launch {

bool OtherHosts::learn(const Json& added) {
  const std::size_t before = machines().size();
  for (const Host& host : added.get<std::vector<Host>>()) others_[host.added_as].host = host;
  return machines().size() > before;
}

std::vector<Host> OtherHosts::hosts() {
  std::vector<Host> all;
  for (const MachineId machine : machines()) all.push_back(others_.at(machine).host);
  return all;
}

// A connection also breaks in a cut. Only a closed port proves that a machine has ended.
OtherHosts::Sign OtherHosts::follow(MachineId machine, Time now,
                                    const std::function<void(const Json&)>& ended) {
  Other& other = others_.at(machine);
  if (other.sign == Sign::kOver) return other.sign;
  if (!other.survey) {
    if (now < other.call_at) return other.sign;
    other.survey.emplace(poller_, plan_.key, callees_of(plan_.job_id(), {other.host}))
        .ask("await_end");
  }
  const Survey::Respondent& respondent = other.survey->respondents().front();
  if (!respondent.answers.empty()) other.sign = Sign::kRuns;
  const bool has_failed = !respondent.failure.empty();
  if (has_failed && respondent.answers.empty())
    other.sign = respondent.refused() ? Sign::kOver : Sign::kSilent;
  for (const Json& answer : respondent.answers) {
    if (answer.contains("added")) learn(answer.at("added"));
    if (!has_failed || !answer.contains("outcome")) continue;
    other.sign = Sign::kOver;
    ended(answer.at("outcome"));
  }
  if (has_failed) {
    other.survey.reset();
    if (other.sign == Sign::kSilent) other.call_at = now + kBeatInterval;
  }
  return other.sign;
}

std::vector<MachineId> OtherHosts::machines() {
  for (const Host& own : plan_.hosts) others_.erase(own.added_as);
  std::vector<MachineId> all;
  all.reserve(others_.size());
  for (const auto& [machine, other] : others_) all.push_back(machine);
  return all;
}

void OtherHosts::pass_on(int signal, const std::string& type, Json order) {
  if (plan_.self) return;
  order["type"] = type;
  for (const MachineId machine : machines()) {
    std::map<int, Delivery>& deliveries = others_.at(machine).deliveries;
    deliveries.erase(signal);
    deliveries[signal].order = order;
  }
}

void OtherHosts::tick(Time now) {
  for (auto& [machine, other] : others_) {
    std::erase_if(other.deliveries, [](const auto& entry) {
      const std::optional<Survey>& call = entry.second.call;
      return call && (call->answered() > 0 || call->job_is_gone());
    });
    for (auto& [signal, delivery] : other.deliveries) {
      auto& [order, call, called_at] = delivery;
      if (call && now - called_at < (call->complete() ? kBeatInterval : kSilentAfter)) continue;
      called_at = now;
      call.emplace(poller_, plan_.key, callees_of(plan_.job_id(), {other.host}))
          .ask("pass_on", {{"order", order}});
    }
  }
}

void OtherHosts::stop() {
  for (auto& [machine, other] : others_) {
    if (other.survey) other.survey->ask("stop");
  }
}

}  // namespace tidelock::launch
