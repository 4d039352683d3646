// What one machine concludes from the progress of one world: when its ranks may leave MPI_Finalize,
// and when a loss must end it. Termination has one for the first world, and LaterWorlds the others.
#pragma once

#include "protocol/cluster/exit_judge.hpp"
#include "protocol/cluster/gossip.hpp"

namespace tidelock::protocol::cluster {

class WorldWatch {
 public:
  WorldWatch(const Directory& directory, WorldId world, MachineId self);

  // Every rank has finalized or failed, or no majority is left to say so. It is never taken back.
  bool all_finalized() const { return all_finalized_; }
  // The machines that have yet to see their ranks to the end, and are not final.
  MachineSet missing(const Roster& roster) const;

  void grow(std::size_t machines);
  void rank_failed(const RankEnd& end);
  // Of one of this machine's own ranks. An exit is kept until it is known that the program uses
  // MPI.
  void announce_later(const RankEnd& end) { unannounced_.push_back(end); }
  void announce_failures(Gossip& gossip, Time now);

  // Must follow every change of the progress, or of a machine's state.
  void follow(const Gossip& gossip, Time now);
  void follow_expulsion() { all_finalized_ |= judge.local().all_finalized; }
  // The verdict on a program without error handlers, once it has had time to set one.
  std::optional<Verdict> overdue_loss(const Gossip& gossip, Time now) const;

  ExitJudge judge;

 private:
  const MachineId self_;
  const bool is_first_;
  MachineSet bystanders_;  // have no part in it. Every machine has one in the first world
  bool all_finalized_ = false;
  std::vector<RankEnd> unannounced_;
  std::optional<Time> loss_clock_;  // the shared clock at the first fatal loss
};

}  // namespace tidelock::protocol::cluster
