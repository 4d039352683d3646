// Where a scheduler starts a launcher on every host, makes Ctrl-Z to one of them suspend the other
// hosts too. In any other job, it passes Ctrl-Z on to hosts that the launcher cannot reach.
#pragma once

#include <deque>
#include <set>

#include "launch/link/survey.hpp"

namespace tidelock::launch {

// Whom a suspended host asks whether the job runs. They spread the news in a few steps.
std::vector<Callee> at_doubling_distances(const Plan& plan, MachineId self);

class OtherShares {
 public:
  OtherShares(const Plan& plan, engine::Poller& poller) : plan_(plan), poller_(poller) {}

  // A stopped engine cannot be told to resume. So the others stop until this one answers again.
  void suspend();
  // After that, for a machine that is no share. It orders the machines in `only`, or else all.
  void lead(MachineId self, std::optional<std::set<MachineId>> only);
  void resume();
  void tick();
  // False if the order is stale. `greeted_at` is when its connection was accepted.
  bool follow(MachineId leader, Time greeted_at);
  // Once, when the engine that this share followed runs again, or is lost.
  bool leader_has_resumed(MachineId self);

 private:
  void ask_leader();

  const Plan& plan_;
  engine::Poller& poller_;
  std::deque<std::optional<Survey>> followers_;  // by machine, while this share leads
  MachineId self_ = 0;
  std::optional<std::set<MachineId>> only_;
  Time next_orders_{};
  Time resumed_at_{};
  MachineId leader_id_ = 0;
  std::optional<Survey> leader_;
  std::optional<Survey> bystanders_;  // while the leader is silent
  Time ask_again_at_{};
};

}  // namespace tidelock::launch
