// Drains a machine when Slurm drains its node, and takes that back when Slurm does. It never waits,
// since Slurm's controller may be slow or down.
#pragma once

#include <map>
#include <set>

#include "launch/link/survey.hpp"

namespace tidelock::launch {

class SlurmDrains {
 public:
  SlurmDrains(const Plan& plan, engine::Poller& poller) : plan_(plan), poller_(poller) {}
  ~SlurmDrains();

  // To be called often, once the job has started.
  void tick(Time now);

 private:
  void ask_slurm();
  void read_answer();
  void follow(MachineId place, bool draining);

  const Plan& plan_;
  engine::Poller& poller_;
  std::optional<Time> ask_at_;
  Fd pipe_;  // from sinfo, while it runs
  std::string answer_;
  std::map<MachineId, Survey> orders_;  // each reverses what `drained_` says
  std::set<MachineId> drained_;         // by these orders, so that a user's own are left alone
};

}  // namespace tidelock::launch
