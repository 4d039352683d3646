#include "launch/agent/other_shares.hpp"

namespace tidelock::launch {

void OtherShares::suspend() {
  if (!plan_.self) return;
  std::vector<Callee> others = callees_of(plan_.job_id(), plan_.hosts);
  others.erase(others.begin() + *plan_.self);
  followers_.emplace(poller_, plan_.key, others);
  followers_->ask("follow", {{"leader", *plan_.self}});
}

void OtherShares::resume() {
  followers_.reset();
  leader_.reset();
}

void OtherShares::follow(MachineId leader) {
  leader_.emplace(poller_, plan_.key,
                  std::vector{callees_of(plan_.job_id(), plan_.hosts).at(leader)});
  leader_->ask("machine");
}

bool OtherShares::leader_has_resumed() {
  if (!leader_ || !leader_->complete()) return false;
  leader_.reset();
  return true;
}

}  // namespace tidelock::launch
