// The state of every machine, from the detector, stalled streams, crashes and agreed views.
#pragma once

#include <functional>

#include "protocol/cluster/last_copies.hpp"
#include "protocol/cluster/membership.hpp"
#include "protocol/cluster/stalls.hpp"
#include "protocol/cluster/views.hpp"

namespace tidelock::protocol::cluster {

class Roster {
 public:
  using Report = std::function<void(MachineId machine, MachineState state)>;

  Roster(const Directory& directory, MachineId self, Detector& detector, const Stalls& stalls,
         const Views& views, Report report);

  MachineState state(MachineId machine) const { return states_[machine]; }
  const MachineSet& final() const { return final_; }
  const MachineSet& crashed() const { return crashed_; }
  const MachineSet& cut_off() const { return cut_off_; }
  // Those that have cut others off, and so can never be part of a majority's work again.
  MachineSet resigned() const { return resigned_ - final_; }
  bool has_resigned() const { return resigned_[self_]; }
  MachineSet live() const { return ~(final_ | detector_.silent()); }
  // The live machines, less those with which this one forms a stuck pair.
  MachineSet reachable() const { return live() - unreachable_; }
  Time expel_after() const { return expel_after_; }
  bool has_majority() const { return majority_since_.has_value(); }
  // For long enough that those who are still silent are not merely the next to return.
  bool has_had_majority(Time now) const {
    return has_majority() && *majority_since_ <= now - timing::kNewMajorityWait;
  }

  void grow(std::size_t machines) {
    resize_all(machines, states_, final_, crashed_, unreachable_, cut_off_, resigned_, forsaken_by_,
               blamed_);
  }
  void make_final(MachineId machine, MachineState state);
  void note_resigned(MachineId machine) { resigned_.set(machine); }
  // One of these has cut this machine off, and all have resigned.
  void note_forsaken_by(const MachineSet& machines) { forsaken_by_ |= machines; }
  // A machine that still talks to this one has cut these off.
  void note_cut_off_elsewhere(const MachineSet& machines, Time now);
  void note_eviction(MachineId machine, Time now) {
    evicted_at_[machine] = now;
  }  // of a rank there
  void note_stakes(MachineId from, const Stakes& stakes, Time now);
  void woke(Time slept, Time now);
  // For long enough to make an answer late.
  bool has_just_been_stopped(Time now) const;
  // Brings the states that are not final up to date.
  void review(Time now);

  // Those that no harmless fault would keep unheard for so long. The silent are among them.
  MachineSet quiet(Time now) const { return detector_.unheard_for(timing::kHarmless, now); }
  // The ends that are to blame for the pairs which have been stuck for that long.
  MachineSet stuck(Time age, Time now) const {
    return stalls_.culprits(~live() | resigned_, age, now);
  }
  // One machine, or some of one named domain of several. No list has all its holders there.
  bool is_one_fault(const MachineSet& machines) const;
  // Nothing, unless some machine is in doubt.
  std::optional<StakeCount> count_stakes(Time now) const;
  // Those that must hear of the stakes, since they may propose to expel a machine that lives.
  std::vector<MachineId> judges(Time now) const;

  MachineSet suspects(Time now) const;
  // `knows_stakes` says whether every list has a holder that is heard.
  Views::Opinion opinion(bool knows_stakes, Time now) const;

 private:
  MachineSet silent_for(Time age, Time now) const;
  bool may_have_last_copy(MachineId machine, Time heard_within, Time now) const;
  bool is_awaited_by_ranks(MachineId machine) const;
  MachineSet dispensable(Time delay, Time now) const;
  void follow_blame(Time now);
  void set_state(MachineId machine, MachineState state);

  const Directory& directory_;
  const MachineId self_;
  const Time expel_after_;
  Detector& detector_;
  const Stalls& stalls_;
  const Views& views_;
  const Report report_;
  std::vector<MachineState> states_;
  MachineSet final_;
  MachineSet crashed_;
  MachineSet unreachable_;  // includes those cut off
  MachineSet cut_off_;
  MachineSet resigned_;
  MachineSet forsaken_by_;
  MachineSet blamed_;  // for stuck links
  Time blame_moved_at_ = kLongAgo;
  std::map<Time, Time> sleeps_;          // the length of each recent one, by its end
  std::map<MachineId, Time> witnessed_;  // when each silence began that another saw in full
  std::map<MachineId, Time> evicted_at_;
  LastCopies last_copies_;
  Time stirred_at_ = kLongAgo;  // when some machine last returned, or this one woke
  std::optional<Time> majority_since_ = Time::min();
};

}  // namespace tidelock::protocol::cluster
