// Agreement on an ordered series of views, each of which removes or adds machines, or starts and
// ends worlds. Each view is one instance of Paxos among the members of the one before. Votes travel
// as sets that merge, so they spread by gossip and no machine has to hear from all the others.
#pragma once

#include "protocol/cluster/datagram.hpp"
#include "protocol/now.hpp"

namespace tidelock::protocol::cluster {

class Views {
 public:
  // What this machine believes at the moment.
  struct Opinion {
    MachineSet crashed;
    MachineSet live;
    MachineSet suspects;       // whose expulsion it would vote for
    MachineSet overdue;        // whose expulsion it would propose
    Time deference{};          // for which it leaves proposing to lower machines
    bool wants_view = false;   // for its wishes
    bool is_in_haste = false;  // a voter that spares the machine has only found it silent later
  };

  // `machines` are those that the job started with. A later one first calls start_from().
  Views(std::size_t machines, MachineId self);

  // `joined` are the machines that have had a vote.
  void start_from(const View& view, const MachineSet& joined);

  // The caller must have stopped listening to the machines in ballot.crashed. These return whether
  // this machine has cast a vote or entered a view, which is worth passing on at once.
  bool receive(const ViewProposal& ballot, const MachineSet& suspects, Time now);
  bool receive(const View& view);  // ignores one that follows an amendment which it has missed
  bool tick(const Opinion& opinion, Time now);

  static MachineId proposer(const ViewProposal& ballot) {
    return static_cast<MachineId>(ballot.number);
  }
  bool is_quorum(const MachineSet& voters, const MachineSet& crashed) const;
  // Whether the live ones among the others would be a majority.
  bool can_do_without(const MachineSet& leaving, const MachineSet& live) const;
  Time patience() const { return patience_; }
  std::uint32_t view() const { return view_; }
  const MachineSet& members() const { return members_; }
  const MachineSet& electorate() const { return electorate_; }  // the members that have joined
  const std::optional<ViewProposal>& ballot() const { return ballot_; }
  std::uint32_t amendments() const { return amendments_; }
  const WorldChanges& changes() const { return changes_; }  // those of the present view

  // What this machine adds to each ballot. The caller must review them in each new view.
  WorldChanges wishes;

 private:
  void vote(ViewProposal ballot, const MachineSet& suspects, Time now);
  void merge(std::uint64_t prior, const MachineSet& value, const WorldChanges& changes);
  bool advance(Time now);
  void settle_value(ViewProposal& ballot) const;
  void enter(std::uint32_t view, MachineSet members, WorldChanges changes);

  const MachineId self_;
  Time patience_;  // with one phase of a ballot
  std::uint32_t view_ = 0;
  MachineSet members_;
  MachineSet electorate_;
  std::uint32_t amendments_ = 0;
  WorldChanges changes_;
  std::optional<ViewProposal> ballot_;  // the highest seen, for which this machine has voted
  MachineSet live_;                     // when this machine last began one
  Time voted_at_{};
  int begun_ = 0;  // ballots, by this machine in this view
  std::uint64_t accepted_ = 0;
  MachineSet accepted_value_;
  WorldChanges accepted_changes_;
  Time idle_view_at_ = kLongAgo;  // the last that changed nothing
};

}  // namespace tidelock::protocol::cluster
