// Checks the news of lost ranks, MPI_Finalize, and each machine's verdict on the job.
#pragma once

#include <map>
#include <set>

#include "protocol/cluster/membership.hpp"
#include "simulator/plan.hpp"

namespace tidelock::simulator {

class Node;
class Simulation;

class OutcomeChecker {
 public:
  explicit OutcomeChecker(Simulation& simulation) : simulation_(simulation) {}

  void rank_ended(Rank rank, int wait_status, bool finalized);
  void rank_failed(MachineId observer, Rank rank);
  void rank_aborting(const std::string& reason) { aborts_.insert(reason); }
  void rank_finalizing(Rank rank);
  void finalize_returned(Rank rank);
  void ranks_dismissed(MachineId machine);
  void job_ended(MachineId machine, const protocol::Verdict& verdict);

  // Machines that have the verdict fall silent, so other checks stop once there may be one.
  bool may_be_ending() const;
  bool has_exited(MachineId machine) const { return verdicts_.contains(machine); }
  // With a failure of the whole job, and not merely for want of a majority.
  bool has_failed_the_job(MachineId machine) const;
  bool has_gossip_of(MachineId machine, Rank lost) const {
    return failures_heard_.contains({machine, lost});
  }
  const std::set<Rank>& lost_ranks() const { return lost_ranks_; }

 private:
  MachineId home(Rank rank) const;
  bool is_out(Rank rank) const;            // it has ended, or its machine was expelled
  bool is_sound(MachineId machine) const;  // it has neither died nor been expelled
  void check_cut_off(const Node& node) const;
  void check_unheard(const Node& node) const;
  void check_status(MachineId machine, const protocol::Verdict& verdict) const;
  void check_agreement(MachineId machine, const protocol::Verdict& verdict) const;

  Simulation& simulation_;
  std::map<MachineId, Time> farewell_ends_;  // for one that does not stay on for a majority
  std::set<std::pair<MachineId, Rank>> failures_heard_;
  std::set<Rank> killed_;  // even after MPI_Finalize
  std::set<Rank> lost_ranks_;
  std::set<Rank> finalizing_;
  Time last_finalize_{};
  std::set<std::string> aborts_;
  std::set<MachineId> ended_cut_off_;  // exited for want of a majority
  std::map<MachineId, std::pair<protocol::Verdict, Time>> verdicts_;
};

}  // namespace tidelock::simulator
