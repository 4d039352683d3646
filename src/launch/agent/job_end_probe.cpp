#include "launch/agent/job_end_probe.hpp"

namespace tidelock::launch {
namespace {

constexpr Time kRound = 2s;
constexpr std::size_t kMostAsked = 16;

}  // namespace

bool JobEndProbe::job_has_ended(Time now) {
  // Until it could have been expelled, a stopped machine may yet wake as the job's last survivor.
  if (!judge_at_) judge_at_ = now + from_seconds(plan_.limits.expel_after_s);
  if (now < *judge_at_) return false;
  if (survey_ && survey_->job_is_gone()) return true;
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
