// Finds out, for a machine whose engine is stopped, that the job has ended without it. No launcher
// says so if a scheduler started each host, or if the launcher is lost.
#pragma once

#include <set>

#include "launch/link/survey.hpp"

namespace tidelock::launch {

class JobEndProbe {
 public:
  JobEndProbe(const Plan& plan, MachineId self, engine::Poller& poller)
      : plan_(plan), gone_{self}, poller_(poller) {}

  // The engine learned of this loss while it still ran.
  void machine_gone(MachineId machine) { gone_.insert(machine); }
  // To be called often, while the engine is stopped.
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
