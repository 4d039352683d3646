#include "launch/agent/other_shares.hpp"

namespace tidelock::launch {

// A scheduler signals every launcher at once. They take turns, so that only the first tells all.
void OtherShares::warn(const Json& order, Time now) {
  if (!plan_.self || warning_ || warned_) return;
  warning_ = order;
  warn_at_ = now + (*plan_.self == 0 ? 0ms : 300ms + 2ms * *plan_.self);
}

void OtherShares::suspend() {
  if (plan_.self) tell_all(followers_, "follow", {{"leader", *plan_.self}});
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

void OtherShares::tick(Time now) {
  if (warning_ && now >= warn_at_)
    tell_all(warned_, "warn", *std::exchange(warning_, std::nullopt));
}

void OtherShares::tell_all(std::optional<Survey>& survey, std::string_view type,
                           const Json& order) {
  std::vector<Callee> others = callees_of(plan_.job_id(), plan_.hosts);
  std::erase_if(others, [&](const Callee& callee) { return callee.machine == plan_.self; });
  survey.emplace(poller_, plan_.key, others);
  survey->ask(type, order);
}

}  // namespace tidelock::launch
