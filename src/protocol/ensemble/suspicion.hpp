// Keeps a bad machine from failing members. Nothing tells its faults from a model's own, except
// that the member gets further elsewhere. So a member moves, and no machine is ever closed.
#pragma once

#include <map>
#include <set>

#include "protocol/attempt.hpp"

namespace tidelock::protocol::ensemble {

class Suspicion {
 public:
  using Machines = std::set<MachineId>;

  void started(std::uint32_t member, Machines machines) {
    members_[member].last_on = std::move(machines);
  }
  // Whether the member has not failed so on any other machine. To be asked before ended().
  bool may_be_machines_fault(std::uint32_t member, const AttemptResult& result) const;
  // With `is_at_limit`, the member's budget allows no more such ends.
  void ended(std::uint32_t member, const AttemptResult& result, bool is_excused, bool is_at_limit);
  // For a member that an earlier run has excused.
  void inherit(std::uint32_t member, const Machines& unwanted);

  // What its next attempt must keep off: the first of these that leaves enough slots, if any does.
  std::vector<Machines> to_avoid(std::uint32_t member) const;

 private:
  struct Trail {
    Machines last_on;
    Machines failed_on;
    std::vector<std::pair<AttemptCause, MachineId>> suspects;
    Machines common;                // to its latest failures, as far back as they have one cause
    Machines likeliest;             // to have caused the last
    Machines excused_for;           // another failure like the one there would be final
    bool outweighs_excuse = false;  // its last failure came twice, or has used up its budget
    bool must_move = false;
  };

  std::map<std::uint32_t, Trail> members_;
  Machines troubled_;  // an attempt has failed there, and none has succeeded since
};

}  // namespace tidelock::protocol::ensemble
