#include "launch/machine/live_survey.hpp"

#include <cerrno>
#include <set>

#include "base/clock.hpp"

namespace tidelock::launch {
namespace {

constexpr Time kPause = 100ms;
constexpr Time kPatience = 5s;

}  // namespace

std::vector<Callee> LiveSurvey::live_others() {
  const std::vector<protocol::MachineState> states = engine_.snapshot().machines;
  std::vector<Callee> callees = callees_of(plan_.job_id(), plan_.hosts);
  std::erase_if(callees, [&](const Callee& each) {
    const MachineId machine = each.machine.value();
    return machine == self_ || states.at(machine) != protocol::MachineState::kLive;
  });
  return callees;
}

std::optional<std::vector<Json>> LiveSurvey::poll(const Json& question) {
  const Time now = read_clock();
  if (!survey_ && now < look_at_) return std::nullopt;
  if (!survey_) {
    try {
      survey_.emplace(poller_, plan_.key, live_others()).ask(type_, question);
    } catch (const std::runtime_error&) {  // no descriptors
      look_at_ = now + kPause;
      return std::nullopt;
    }
    began_ = now;
  }
  while (!survey_->complete() && poller_.wait(0s)) poller_.dispatch();
  if (!survey_->complete() && now < look_at_) return std::nullopt;
  look_at_ = now + kPause;
  std::set<MachineId> live;
  for (const Callee& each : live_others()) live.insert(each.machine.value());
  std::vector<Json> answers;
  for (const Survey::Respondent& each : survey_->respondents()) {
    if (!each.answers.empty()) {
      answers.push_back(each.answers.front());
    } else if (each.error == EMFILE || each.error == ENFILE) {
      abandon();
      return std::nullopt;
    } else if (live.contains(each.callee.machine.value())) {
      if (each.failure.empty() && now - began_ < kPatience) return std::nullopt;
      answers.push_back(Json::object());
    }
  }
  survey_.reset();
  return answers;
}

}  // namespace tidelock::launch
