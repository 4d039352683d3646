// Checks what machines say about each other, against the faults that happened.
#pragma once

#include <set>

#include "protocol/cluster/membership.hpp"
#include "simulator/plan.hpp"

namespace tidelock::simulator {

class ModelRank;
class Simulation;

class MembershipChecker {
 public:
  explicit MembershipChecker(Simulation& simulation);

  // Schedules the checks of the time bounds.
  void start();

  void machine_changed(MachineId observer, MachineId subject, protocol::MachineState state);

  const MachineSet& expelled() const { return expelled_; }  // by anybody
  bool any_cut_off() const { return !saw_cut_off_.empty(); }
  // One has cut the other off, which is final.
  bool have_parted(MachineId a, MachineId b) const {
    return cut_off_by_[a][b] || cut_off_by_[b][a];
  }
  bool has_seen_cut_off(MachineId observer) const { return saw_cut_off_.contains(observer); }

 private:
  bool is_member(MachineId machine) const;  // is running and, as far as anybody knows, not expelled
  void check_expulsion(MachineId observer, MachineId subject);
  void measure_expulsion(MachineId subject);
  void measure(MachineId observer, MachineId subject, protocol::MachineState state);
  bool is_in_contact(MachineId machine) const;
  bool has_had_trouble_for(Time limit) const;
  void check_noticed(const Fault& fault);
  void check_settled(const Fault& fault);
  void follow_pair(MachineId a, MachineId b);
  void while_pair_is_cut(Time delay, const std::function<void()>& check);
  void check_pair_is_resolved(MachineId a, MachineId b);
  void check_told(const Fault& fault, const MachineSet& out);
  void check_recovered();
  void check_news();
  bool awaits_last_messages(const ModelRank& rank, Rank lost);
  void check_sick_one_is_out(const Fault& fault);

  Simulation& simulation_;
  MachineSet expelled_;
  std::vector<MachineSet> expelled_by_;
  std::vector<MachineSet> final_at_;
  std::vector<MachineSet> cut_off_by_;
  std::set<MachineId> saw_cut_off_;
};

}  // namespace tidelock::simulator
