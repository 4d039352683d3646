#include "launch/agent/other_shares.hpp"

#include "base/clock.hpp"
#include "launch/link/pulse.hpp"

namespace tidelock::launch {

std::vector<Callee> at_doubling_distances(const Plan& plan, MachineId self) {
  const std::vector<Callee> all = callees_of(plan.job_id(), plan.hosts);
  std::vector<Callee> chosen;
  for (std::size_t step = 1; step < all.size(); step *= 2)
    chosen.push_back(all[(self + step) % all.size()]);
  return chosen;
}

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
  bystanders_.reset();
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
  leader_id_ = leader;
  ask_leader();
  bystanders_.reset();
  return true;
}

void OtherShares::ask_leader() {
  leader_.emplace(poller_, plan_.key,
                  std::vector{callees_of(plan_.job_id(), plan_.hosts).at(leader_id_)});
  leader_->ask("machine");
  ask_again_at_ = read_clock() + kBeatInterval;
}

// A silent leader counts as lost only if another host can be reached. Otherwise this one may be cut
// off, and would run alone.
bool OtherShares::leader_has_resumed(MachineId self) {
  if (!leader_) return false;
  const Survey::Respondent& leader = leader_->respondents().front();
  const auto is_reached = [](const Survey::Respondent& each) {
    return each.gone() || each.error == EPROTO ||
           (each.channel && (each.channel->trusted() || each.channel->host_answers()));
  };
  if (is_reached(leader)) bystanders_.reset();
  if (bystanders_ ? std::ranges::any_of(bystanders_->respondents(), is_reached)
                  : leader_->complete() && is_reached(leader)) {
    leader_.reset();
    bystanders_.reset();
    return true;
  }
  if (leader_->complete() && read_clock() >= ask_again_at_) {
    ask_leader();
    std::vector<Callee> others = at_doubling_distances(plan_, self);
    std::erase_if(others, [&](const Callee& each) { return each.machine == leader_id_; });
    bystanders_.emplace(poller_, plan_.key, others).ask("machine");
  }
  return false;
}

}  // namespace tidelock::launch
