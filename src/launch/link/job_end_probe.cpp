#include "launch/link/job_end_probe.hpp"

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
  std::vector<Callee> others = callees_of(plan_.job_id(), plan_.hosts);
  std::erase_if(others, [&](const Callee& callee) { return gone_.contains(*callee.machine); });
  std::vector<Callee> asked;
  const std::size_t stride = (others.size() + kMostAsked - 1) / kMostAsked;
  for (std::size_t i = 0; i < others.size(); i += stride) asked.push_back(others[i]);
  survey_.emplace(poller_, plan_.key, asked);
  survey_->ask("machine");
  judge_at_ = now + kRound;
  return false;
}

}  // namespace tidelock::launch
