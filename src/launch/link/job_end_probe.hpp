// Finds out that a job has ended, for those whom nobody would tell: the agent of a stopped engine
// whose launcher does not hear the rest of the job, and a launcher that hears no agent.
#pragma once

#include <set>

#include "launch/link/survey.hpp"

namespace tidelock::launch {

class JobEndProbe {
 public:
  JobEndProbe(const Plan& plan, engine::Poller& poller) : plan_(plan), poller_(poller) {}

  // Its port will say nothing of the job.
  void machine_gone(MachineId machine) { gone_.insert(machine); }
  // To be called often, while there is no other news.
  bool job_has_ended(Time now);
  void rest() {
    survey_.reset();
    judge_at_.reset();
  }

 private:
  const Plan& plan_;
  std::set<MachineId> gone_;
  engine::Poller& poller_;
  std::optional<Survey> survey_;
  std::optional<Time> judge_at_;
};

}  // namespace tidelock::launch
