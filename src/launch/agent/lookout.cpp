#include "launch/agent/lookout.hpp"

namespace tidelock::launch {
namespace {

constexpr Time kRound = 2s;
constexpr std::size_t kMostAsked = 16;

}  // namespace

// A stopped engine's port still accepts connections, so a suspended job is not taken for an ended
// one. The job has ended if none of the others answers, and most of their ports are closed.
bool Lookout::job_has_ended(Time now) {
  if (survey_) {
    if (now < judge_at_) return false;
    std::size_t closed = 0;
    bool answered = false;
    for (const Survey::Respondent& respondent : survey_->respondents()) {
      closed += respondent.refused;
      answered = answered || !respondent.answers.empty();
    }
    if (!answered && 2 * closed > survey_->respondents().size()) return true;
  }
  // Spread over the job, because neighbours tend to fail together.
  std::vector<Address> others;
  const std::size_t stride = (plan_.hosts.size() + kMostAsked - 1) / kMostAsked;
  for (MachineId id = 0; id < plan_.hosts.size(); id += stride) {
    if (!gone_.contains(id)) others.push_back(plan_.hosts[id].address);
  }
  survey_.emplace(poller_, plan_.key, others);
  survey_->ask("machine");
  judge_at_ = now + kRound;
  return false;
}

}  // namespace tidelock::launch
