// What the contract allows, given the faults so far. Anything else that goes wrong is a violation.
#pragma once

#include "simulator/plan.hpp"

namespace tidelock::simulator {

class Simulation;

class Excuses {
 public:
  explicit Excuses(const Simulation& simulation) : simulation_(simulation) {}

  // Whether `observer` may have taken `subject` for unreachable at some time from `since` on.
  bool for_losing_contact(MachineId observer, MachineId subject, Time since) const;
  // Whether anything at all may have delayed the stream between the two.
  bool path_was_disturbed(MachineId a, MachineId b, Time since) const;
  // The same for every one of the machine's links, which alone bring it the job's verdict.
  bool links_were_disturbed(MachineId machine, Time since) const;
  // Whether it was stopped for over 2 s, or idle for the hold limit.
  bool rank_was_halted(Rank rank, Time since) const;
  // A fault has kept it waiting for one lock until another lay unused for the hold limit.
  bool rank_was_held_up(Rank rank) const;
  // For taking the rank's intent from it.
  bool for_overtaking(Rank rank, Time since) const;
  // Whether the machine was stopped, or its clock jumped, at some time from `since` on.
  bool was_stopped(MachineId machine, Time since) const;
  // No fault has begun, ended or lasted from `since` on, other than `fault` and older deaths.
  bool is_calm(Time since, const Fault* fault = nullptr) const;
  // Whether a pause or a silence may have ended an epoch. With no handler on a window, none does
  // until a machine is expelled or cut off, or the hold limit has passed.
  bool for_losing_patience() const;
  // Whether a cut between just such a pair may still keep its first connection from opening.
  bool for_slow_first_dial(MachineId a, MachineId b, Time called) const;
  // When the faults so far no longer hold up a job that waits them out.
  Time end_of_patience() const;
  Time deadline_for_call(Time called) const;

 private:
  // The faults that may still have had an effect at `since`, or have begun later.
  std::vector<const Fault*> recent(Time since, MachineId a, MachineId b) const;
  bool is_stranded(const std::vector<const Fault*>& faults, MachineId observer) const;
  // When the job has run for `length` since `from`. It does not run during a suspension, or a
  // pause of all the machines that are left.
  Time after_running(Time from, Time length) const;

  const Simulation& simulation_;
};

}  // namespace tidelock::simulator
