// What each attempt of a simulated ensemble is fated to do and has truly done, and whether the
// machines' results agree with that.
#pragma once

#include <map>
#include <set>

#include "protocol/cluster/membership.hpp"
#include "protocol/ensemble/history.hpp"
#include "simulator/later_plan.hpp"

namespace tidelock::simulator {

class Node;
class Simulation;

struct AttemptStory {
  WorldScript script;
  std::optional<protocol::AttemptStep> failing_step;
  bool times_out = false;

  std::set<MachineId> machines;
  std::set<MachineId> collected;
  bool prepare_began = false;
  bool prepared = false;
  bool checked = false;
  bool cut_short = false;    // a rank has exited with 0 because it was warned
  bool met_silence = false;  // one of its machines missed another while it ran

  protocol::AttemptCause fated_cause() const;
};

class AttemptChecker {
 public:
  explicit AttemptChecker(Simulation& simulation) : simulation_(simulation) {}

  AttemptStory& story(protocol::AttemptId id);
  void started(const Node& node, const protocol::AttemptStart& start);
  void ended(const Node& node, protocol::AttemptId id, const protocol::AttemptResult& result);
  void machine_changed(MachineId observer, MachineId machine, protocol::MachineState state);

  std::set<MachineId> once_closed;  // to new attempts, as any machine saw it
  bool may_be_ending = false;
  protocol::ensemble::History folder;  // see ModelRecorder

 private:
  void check_cause(const AttemptStory& story, protocol::AttemptCause cause);
  void check_suspect(const AttemptStory& story, const protocol::AttemptResult& result) const;
  void note_silences(MachineId observer);

  Simulation& simulation_;
  std::map<protocol::AttemptId, AttemptStory> stories_;
  std::map<MachineId, Time> final_at_;
  std::map<MachineId, std::set<MachineId>> missed_by_;
  std::map<MachineId, std::set<protocol::AttemptId>> running_on_;
};

}  // namespace tidelock::simulator
