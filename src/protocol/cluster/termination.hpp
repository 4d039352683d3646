// How a job ends on one machine: finalizing, a verdict, and then a farewell or a lone exit. Unless
// it is aborted it waits for all its worlds, and judges the first and those that ranks asked for.
#pragma once

#include <deque>
#include <map>

#include "protocol/cluster/farewell.hpp"
#include "protocol/cluster/later_worlds.hpp"

namespace tidelock::protocol::cluster {

class Termination {
 public:
  Termination(MachineId self, WorldWatch& first, const LaterWorlds& later, Gossip& gossip)
      : self_(self),
        first_(first),
        judge_(first.judge),
        later_(later),
        gossip_(gossip),
        roster_(gossip.roster()) {}

  // What has come of it. None of these is ever taken back.
  bool all_finalized() const { return first_.all_finalized(); }
  bool dismisses_ranks() const { return dismisses_ranks_; }
  const std::optional<Verdict>& flaw() const { return flaw_; }
  const std::optional<Verdict>& verdict() const { return verdict_; }
  bool must_reset_on_leaving(MachineId machine) const;

  // Ranks run on into the farewell of an abort, so their calls must still fail in time.
  bool is_watching() const {
    return !verdict_ && !gossip_.is_expelled() && (!farewell_ || farewell_->notice().aborted);
  }
  bool is_running() const { return is_watching() && !farewell_; }
  bool holds_output() const { return judge_.local().holds_output; }

  void receive(MachineId from, const Datagram& datagram, Time now);
  void grow(std::size_t machines);
  void machine_changed(MachineId machine);
  void later_worlds_changed() { progressed_ = true; }
  void rank_failed(const RankEnd& end);
  void connection_closed(MachineId machine, Time now);

  // From this machine's ranks of the first world.
  void own_rank_failed(const RankEnd& end);
  void set_progress(const LocalProgress& progress);
  void abort(const Verdict& verdict, Time now);
  // From the leader of an ensemble.
  void conclude(const Verdict& verdict, Time now);

  void tick(Time now);
  // Must follow every input.
  void advance(Time now);

 private:
  // The end of the job on this machine alone.
  struct Exit {
    Time at;
    Verdict verdict;
  };

  void follow_progress(Time now);
  void follow_last_saves();
  void share_progress();
  MachineSet absent_newcomers() const;
  MachineSet unaware(Time now) const;
  bool are_most(const MachineSet& witnesses) const;
  bool may_count_as_lost() const;
  bool stays_for_the_unaware(Time now) const;
  void follow_expulsion(Time now);
  void follow_retirement(Time now);
  void end_job(const Verdict& verdict, bool aborted, Time now);
  void begin_farewell(const VerdictNotice& notice, Time now);
  Time shared_clock(Time now) const { return gossip_.detector().shared_clock(now); }

  const MachineId self_;
  WorldWatch& first_;
  ExitJudge& judge_;
  const LaterWorlds& later_;
  Gossip& gossip_;
  const Roster& roster_;

  bool dismisses_ranks_ = false;
  std::optional<Verdict> flaw_;
  std::optional<Verdict> verdict_;
  std::optional<Farewell> farewell_;
  std::map<MachineId, MachineSet> ends_known_to_;  // by their own word
  MachineSet witnesses_;  // of the farewell: the neighbours, less those that crashed unaware of it
  Time latest_leave_{};
  bool overtook_abort_ = false;
  MachineId next_reminded_ = self_;  // so that they do not all ask the same machines at once
  Time reminded_at_{};
  std::optional<Exit> exit_;

  MachineSet gone_before_last_saves_;
  bool progressed_ = false;
  std::deque<std::pair<MachineId, Time>> closes_;  // of connections, since all finalized
  std::array<bool, 5> flooded_{};
  std::optional<std::pair<MachineId, bool>> reported_;  // to which parent, and which step
};

}  // namespace tidelock::protocol::cluster
