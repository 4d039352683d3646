#include "launch/agent/other_shares.hpp"

#include "base/clock.hpp"
#include "launch/link/pulse.hpp"

namespace tidelock::launch {

void OtherShares::suspend() {
  resumed_at_ = Time::max();
  if (plan_.self) lead(*plan_.self, std::nullopt);
}

void OtherShares::lead(MachineId self, std::optional<std::set<MachineId>> only) {
  self_ = self;
  only_ = std::move(only);
  followers_ = std::deque<std::optional<Survey>>(plan_.hosts.size());
  next_orders_ = {};
  tick();
}

void OtherShares::resume() {
  resumed_at_ = read_clock();
  followers_.clear();
  leader_.reset();
}

// An order waits at a stopped engine's port, in case that share wakes before this one.
void OtherShares::tick() {
  if (followers_.empty() || read_clock() < next_orders_) return;
  next_orders_ = read_clock() + kBeatInterval;
  followers_.resize(plan_.hosts.size());
  for (const Callee& callee : callees_of(plan_.job_id(), plan_.hosts)) {
    std::optional<Survey>& follower = followers_[*callee.machine];
    if (only_ && !only_->contains(*callee.machine)) continue;
    if (callee.machine == self_ || (follower && !follower->complete())) continue;
    follower.emplace(poller_, plan_.key, std::vector{callee});
    follower->ask("follow", {{"leader", self_}});
  }
}

// A leader sends its order only once it has been greeted. So it was suspended later than this share
// was, and shares cannot wait for each other in a circle.
bool OtherShares::follow(MachineId leader, Time greeted_at) {
  if (greeted_at < resumed_at_) return false;
  leader_.emplace(poller_, plan_.key,
                  std::vector{callees_of(plan_.job_id(), plan_.hosts).at(leader)});
  leader_->ask("machine");
  return true;
}

bool OtherShares::leader_has_resumed() {
  if (!leader_ || !leader_->complete()) return false;
  leader_.reset();
  return true;
}

}  // namespace tidelock::launch
