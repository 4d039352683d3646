// Checks what machines say about each other and about the job, against the faults that happened.
#pragma once

#include <map>
#include <set>

#include "protocol/cluster/membership.hpp"
#include "simulator/plan.hpp"

namespace tidelock::simulator {

class World;

class MembershipChecker {
 public:
  explicit MembershipChecker(World& world);

  // Schedules the checks of the time bounds.
  void start();

  void machine_changed(MachineId observer, MachineId subject, protocol::MachineState state);
  void rank_failed(MachineId observer, Rank rank);
  void rank_ended(Rank rank, int wait_status, bool finalized);
  void rank_aborting() { aborted_ = true; }
  void rank_finalizing(Rank rank);
  void finalize_returned(Rank rank);
  void job_ended(MachineId machine, const protocol::Verdict& verdict);

  const MachineSet& expelled() const { return expelled_; }  // by anybody

 private:
  bool is_member(MachineId machine) const;  // is running and, as far as anybody knows, not expelled
  bool may_be_ending() const;
  void check_expulsion(MachineId observer, MachineId subject);
  void measure(MachineId observer, MachineId subject, protocol::MachineState state);
  void check_noticed(const Fault& fault);
  void check_settled(const Fault& fault);
  void follow_pair(MachineId a, MachineId b);
  void check_fatal(const Fault& fault);
  void check_told(const Fault& fault, const MachineSet& out);
  void check_recovered();
  void check_news();

  World& world_;
  MachineSet expelled_;
  std::vector<MachineSet> expelled_by_;
  std::vector<MachineSet> final_at_;
  std::set<std::pair<MachineId, Rank>> failures_heard_;
  std::set<Rank> lost_ranks_;
  std::set<Rank> finalizing_;
  Time last_finalize_{};
  bool aborted_ = false;
  bool any_cut_off_ = false;
  std::map<MachineId, protocol::Verdict> verdicts_;
};

}  // namespace tidelock::simulator
