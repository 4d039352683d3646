#include "launch/agent/engine_minder.hpp"

#include <algorithm>

namespace tidelock::launch {
namespace {

constexpr Time kLookInterval = 500ms;
constexpr Time kResumeAfter = 1500ms;
constexpr Time kAllowance = 6s;  // for the others to expel the machine

}  // namespace

EngineMinder::EngineMinder(const Plan& plan, pid_t engine)
    : patience_(from_seconds(plan.limits.expel_after_s) + kAllowance), engine_(engine) {}

void EngineMinder::rank_runs_in(Rank rank, pid_t pid) {
  ranks_.erase(rank);
  if (pid != 0) ranks_.emplace(rank, pid);
}

std::vector<pid_t> EngineMinder::rank_pids() const {
  std::vector<pid_t> pids;
  pids.reserve(ranks_.size());
  for (const auto& [rank, probe] : ranks_) pids.push_back(probe.pid());
  return pids;
}

EngineMinder::Remedy EngineMinder::check(Time now) {
  if (now < next_look_) return Remedy::kNone;
  next_look_ = now + kLookInterval;
  if (!ranks_are_stranded()) last_well_ = now;
  if (now - last_well_ <= kResumeAfter) return Remedy::kNone;
  return now - last_well_ <= patience_ ? Remedy::kResume : Remedy::kKill;
}

// A machine that is stopped as a whole is left alone.
bool EngineMinder::ranks_are_stranded() {
  const auto engine = engine_.look();
  if (!engine || engine->halt == Halt::kNone || engine->has_run) return false;
  return std::ranges::any_of(ranks_, [](auto& entry) {
    const auto rank = entry.second.look();
    return rank && rank->halt == Halt::kNone && !rank->is_stopping;
  });
}

}  // namespace tidelock::launch
