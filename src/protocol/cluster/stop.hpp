// Decides that a job stops with its work saved, and takes its machines through that together.
//
// Every machine keeps the same record, which only grows, so no machine leads and no loss of one
// undoes the decision. A machine enters a stage once all that remain have finished the one before.
// So the last look at the disk comes after the last answer that any rank can have had.
#pragma once

#include "protocol/cluster/gossip.hpp"

namespace tidelock::protocol::cluster {

class Stop {
 public:
  Stop(MachineId self, Gossip& gossip, const WorldProgress& job)
      : self_(self), gossip_(gossip), job_(job) {}

  // This host has had SIGTERM, which the others may or may not have had.
  void note_signal(Time now);
  void order(StopCause cause) { progress_.cause = std::max(progress_.cause, cause); }
  // This machine has done its part of a stage that state() has given.
  void finish(StopStage stage);
  // `has_folder` says that the job has somewhere to save to.
  void tick(bool has_folder, Time now);
  void receive(const StopProgress& other);

  StopState state() const;
  // Until it knows that the others stay, a machine does not leave them.
  bool holds_machine() const;
  bool is_astir() const;

 private:
  bool is_everywhere(const MachineSet& done) const;
  void grow();
  bool is_for_all() const;
  void decide();

  const MachineId self_;
  Gossip& gossip_;
  const WorldProgress& job_;
  StopProgress progress_;
  StopProgress told_;
  Time tell_again_at_{};
  std::optional<Time> signalled_at_;
  bool has_folder_ = false;
  bool is_alone_ = false;
};

}  // namespace tidelock::protocol::cluster
