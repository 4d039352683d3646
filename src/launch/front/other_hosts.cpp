#include "launch/front/other_hosts.hpp"

#include <algorithm>

#include "launch/link/pulse.hpp"

namespace tidelock::launch {

void OtherHosts::learn(const Json& added) {
  for (const Host& host : added.get<std::vector<Host>>())
    others_[host.added_as].address = host.address;
}

bool OtherHosts::follow(const std::function<void(MachineId, const Json&)>& ended) {
  for (const MachineId machine : machines()) {
    Other& other = others_.at(machine);
    if (other.is_over) continue;
    if (!other.survey) {
      const Callee callee{other.address, plan_.job_id(), machine};
      other.survey.emplace(poller_, plan_.key, std::vector{callee}).ask("await_end");
    }
    const Survey::Respondent& respondent = other.survey->respondents().front();
    other.is_over = !respondent.failure.empty();
    for (const Json& answer : respondent.answers) {
      if (answer.contains("added")) learn(answer.at("added"));
      if (other.is_over && answer.contains("outcome")) ended(machine, answer.at("outcome"));
    }
  }
  return std::ranges::any_of(others_, [](const auto& entry) { return !entry.second.is_over; });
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
      const Callee callee{other.address, plan_.job_id(), machine};
      call.emplace(poller_, plan_.key, std::vector{callee}).ask("pass_on", {{"order", order}});
    }
  }
}

void OtherHosts::stop() {
  for (auto& [machine, other] : others_) {
    if (other.survey) other.survey->ask("stop");
  }
}

}  // namespace tidelock::launch
