#include "launch/front/other_hosts.hpp"

#include <algorithm>

namespace tidelock::launch {

void OtherHosts::learn(const Json& added) {
  for (const Host& host : added.get<std::vector<Host>>())
    others_[host.added_as].address = host.address;
}

bool OtherHosts::follow(const std::function<void(MachineId, const Json&)>& ended) {
  for (const Host& own : plan_.hosts) others_.erase(own.added_as);
  for (auto& [machine, other] : others_) {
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

void OtherHosts::stop() {
  for (auto& [machine, other] : others_) {
    if (other.survey) other.survey->ask("stop");
  }
}

}  // namespace tidelock::launch
