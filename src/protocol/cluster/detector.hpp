// Which machines have gone silent. Every machine gossips, for every machine, the last instant at
// which it is known to have completed a round trip, so no verdict depends on chosen observers.
//
// Those stamps are on a shared clock, which jumps. So each is timed from its arrival on by this
// machine's own clock: its running time, and those of its pauses through which the others ran.
#pragma once

#include "protocol/cluster/datagram.hpp"

namespace tidelock::protocol::cluster {

class Detector {
 public:
  // Streams keep a machine live until it has been without datagrams for `streams_vouch_for`.
  Detector(std::size_t machines, MachineId self, Time now,
           Time streams_vouch_for = timing::kPairBound);

  // Each new machine has the usual time to be heard.
  void grow(std::size_t machines, Time now);
  // What a member knows, and how a new machine begins from that.
  Heartbeat summary() const;
  void start_from(const Heartbeat& summary, Time now);

  // Fills in the clock, the echo and the ages.
  void describe(Heartbeat& heartbeat, MachineId to, Time now) const;
  void receive(MachineId from, const Heartbeat& heartbeat, Time now);
  // This machine was stopped, and `now` leaves out `slept`.
  void woke(Time slept, Time now);
  // How often it was stopped for kPauseLimit while others ran, unlike in a suspension of the job.
  std::uint32_t absences() const { return absences_; }
  void set_path_full(bool is_full) { full_[self_] = is_full; }

  // These return whether silent() changed.
  bool heard_directly(MachineId machine, Time now);
  bool tick(Time now);
  void forget(MachineId machine);             // it is final, or its silence means nothing
  void give_up(MachineId machine, Time now);  // it stays silent, whatever is heard of it
  void excuse(MachineId machine, Time now) {  // its silence begins anew
    if (silent_[machine] && !forgotten_[machine]) since_[machine] = now;
  }

  // What a machine that has never been heard gets beyond the usual limit.
  static Time start_grace(std::size_t machines);

  const MachineSet& silent() const { return silent_; }
  // Those, and the others of which no round trip is known for that long.
  MachineSet unheard_for(Time age, Time now) const;
  // Those that this machine takes for live only because it has just joined.
  MachineSet presumed(Time now) const;
  bool is_full(MachineId machine) const { return full_[machine]; }
  bool is_any_path_full() const { return full_.any(); }
  // Whether the transfers of this machine or of that one fill its path.
  bool is_behind_full_path(MachineId machine) const { return full_[self_] || full_[machine]; }
  // When the machine's present silence began, or its last one ended.
  Time since(MachineId machine) const { return since_[machine]; }
  // Whether it stays silent here only because word of it has long come too late to revive it.
  // Others may never have found it silent.
  bool is_heard_late(MachineId machine, Time now) const {
    return !forgotten_[machine] && now - unheard_at_[machine] >= timing::kStallLimit;
  }
  // Whether datagrams have lately gone there and back.
  bool link_works(MachineId machine, Time now) const;
  // Whether others have heard from the machine well after this one last did.
  bool is_heard_only_elsewhere(MachineId machine) const {
    return (stamps_[machine] - our_clock_[machine]) * kBeat > timing::kLinkLimit;
  }
  // The instant on the shared clock as of which this machine has had the other's gossip.
  Time known_until(MachineId machine) const { return stamps_[machine] * kBeat; }
  // Follows whichever machine's clock is furthest ahead.
  Time shared_clock(Time now) const { return now + offset_; }

 private:
  Beat beat(Time now) const { return static_cast<Beat>(shared_clock(now) / kBeat); }
  Beat own_beat(Time now) const { return beat(now) - static_cast<Beat>(lead_ / kBeat); }
  Beat last_heard(MachineId machine) const;
  Time just_slept(Time now) const { return now - woke_at_ < timing::kJustWoken ? slept_ : 0s; }
  void catch_up(Time clock, Time now);
  void follow_full_paths(const Heartbeat& heartbeat, Time now);
  void remember_full_paths(Time now);
  void set_silent(MachineId machine, bool silent, Time now);

  const MachineId self_;
  const Time streams_vouch_for_;
  Time offset_;         // of the shared clock, from the running time
  Time lead_{};         // of the shared clock, over this machine's own
  Beat excused_until_;  // for a machine that nobody has heard from yet
  Time hold_until_;     // no new suspicion before this
  Time woke_at_;
  Time slept_{};   // before woke_at_, and not yet made up by a jump
  Time missed_{};  // the part that is made up
  std::uint32_t absences_ = 0;
  Beat next_scan_ = 0;
  Beat joined_at_ = 0;

  std::vector<Beat> stamps_;  // gossiped
  // The same on this machine's own clock, or later if a stream says so. That is not gossiped: it
  // may have waited in a buffer while this machine was paused.
  std::vector<Beat> heard_;
  std::vector<Beat> their_clock_;  // the latest that each has sent here
  std::vector<Beat> our_clock_;    // the latest that each has echoed
  std::vector<Time> since_;
  std::vector<Time> unheard_at_;  // when a silent machine was last past the limit
  MachineSet silent_;
  MachineSet forgotten_;
  MachineSet full_;
  MachineSet lately_full_;  // since none has been for kFullPathMemory
  Time any_full_at_{};
};

}  // namespace tidelock::protocol::cluster
