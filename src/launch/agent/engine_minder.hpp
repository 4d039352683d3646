// Ends the wait of ranks that run on while their engine is halted, and so can be told nothing.
// It is resumed before the others take it for silent. If a debugger or a freezer holds it, the
// machine is killed once they have expelled it.
#pragma once

#include <map>

#include "launch/plan/plan.hpp"
#include "launch/system/process_state.hpp"

namespace tidelock::launch {

class EngineMinder {
 public:
  enum class Remedy : std::uint8_t { kNone, kResume, kKill };

  EngineMinder(const Plan& plan, pid_t engine);

  // `pid` is 0 once the rank has ended.
  void rank_runs_in(Rank rank, pid_t pid);
  std::vector<pid_t> rank_pids() const;
  // To be called often, with the agent's running time.
  Remedy check(Time now);

 private:
  bool ranks_are_stranded();

  Time patience_;
  ProcessProbe engine_;
  std::map<Rank, ProcessProbe> ranks_;
  Time next_look_{};
  Time last_well_{};
};

}  // namespace tidelock::launch
