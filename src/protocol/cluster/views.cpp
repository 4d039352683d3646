// Proposing, voting and deciding.
#include "protocol/cluster/views.hpp"

namespace tidelock::protocol::cluster {

namespace {

constexpr int kMostBackOff = 3;

Time patience_among(std::size_t machines) {
  return machines <= 32 ? timing::kBallotPatience : 4 * timing::kBallotPatience;
}

}  // namespace

Views::Views(std::size_t machines, MachineId self)
    : self_(self),
      patience_(patience_among(machines)),
      members_(~MachineSet(machines)),
      electorate_(members_) {}

void Views::start_from(const View& view, const MachineSet& joined) {
  view_ = view.number;
  members_ = ~view.removed;
  electorate_ = members_ & joined;
  amendments_ = view.amendments;
  changes_ = view.changes;
  patience_ = std::max(patience_, patience_among(members_.count()));
}

// A majority of the members that have not crashed is not enough: the crashed ones may have formed
// a majority with a machine that is now silent. Two smaller quorums are safe.
// - Exactly half, if some member had crashed before the ballot began. Two such halves cannot be
//   disjoint, for each would hold a machine that voted after one of the other's voters had died.
// - Every member that has not crashed. None of them knows another decision, and none will learn
//   one, because they have stopped listening to the dead. Nor does a machine that they have never
//   heard of: some member has welcomed it, and only those who know of it can learn of that member's
//   crash.
bool Views::is_quorum(const MachineSet& voters, const MachineSet& crashed) const {
  const std::size_t votes = (voters & electorate_).count();
  return 2 * votes > electorate_.count() ||
         (2 * votes == electorate_.count() && crashed.intersects(electorate_)) ||
         (members_ - crashed).is_subset_of(voters);
}

bool Views::can_do_without(const MachineSet& leaving, const MachineSet& live) const {
  const MachineSet rest = electorate_ - leaving;
  return 2 * (rest & live).count() > rest.count();
}

bool Views::receive(const ViewProposal& ballot, const MachineSet& suspects, Time now) {
  if (ballot.view != view_) return false;
  const auto stage = [](const ViewProposal& b) { return std::pair(b.number, b.accepting); };
  if (!ballot_ || stage(ballot) > stage(*ballot_)) {
    vote(ballot, suspects, now);
    advance(now);
    return true;
  }
  if (stage(ballot) < stage(*ballot_)) return false;
  ballot_->voters |= ballot.voters;
  if (!ballot.accepting) merge(ballot.prior, ballot.value, ballot.changes);
  return advance(now);
}

bool Views::receive(const View& view) {
  const bool is_next = view.amendments == amendments_ + (view.changes.empty() ? 0 : 1);
  if (view.number <= view_ || (!is_next && !view.removed[self_])) return false;
  MachineSet removed = view.removed;
  removed.resize(members_.size());
  enter(view.number, members_ - removed, view.changes);
  amendments_ = view.amendments;  // even one that is removed passes the view on
  return true;
}

bool Views::tick(const Opinion& opinion, Time now) {
  // Rival proposers cost time, never safety.
  if (!is_quorum(opinion.live, opinion.crashed)) return false;
  const bool is_first = opinion.deference == 0s;
  const Time rest = opinion.is_in_haste ? patience_ / 8 : patience_;
  if (ballot_) {
    const bool can_finish =
        opinion.live[proposer(*ballot_)] && is_quorum(opinion.live, ballot_->crashed);
    // A proposer whose own paths are late must leave the next one time to take over.
    const Time patience = patience_ * (proposer(*ballot_) == self_ ? begun_ * begun_ : 1);
    if ((can_finish || !is_first) && now - voted_at_ < patience + opinion.deference) return false;
  } else if (!opinion.wants_view && !(is_first && opinion.crashed.intersects(members_)) &&
             (opinion.overdue.none() || now - opinion.deference < idle_view_at_ + rest)) {
    return false;
  }
  live_ = opinion.live;
  begun_ = std::min(begun_ + 1, kMostBackOff);
  const std::uint64_t round = ballot_ ? (ballot_->number >> 32) + 1 : 1;
  vote({.view = view_,
        .number = round << 32 | self_,
        .crashed = opinion.crashed & members_,
        .voters = MachineSet(members_.size()),
        .value = opinion.overdue},
       opinion.suspects, now);
  advance(now);
  return true;
}

void Views::vote(ViewProposal ballot, const MachineSet& suspects, Time now) {
  ballot_ = std::move(ballot);
  ballot_->voters.set(self_);
  voted_at_ = now;
  if (ballot_->accepting) {
    accepted_ = ballot_->number;
    accepted_value_ = ballot_->value;
    accepted_changes_ = ballot_->changes;
  } else if (accepted_ == 0) {
    merge(0, suspects, wishes);
  } else {
    merge(accepted_, accepted_value_, accepted_changes_);
  }
}

// A value that may have been decided comes first. Otherwise any voter can spare a machine, and add
// its wishes.
void Views::merge(std::uint64_t prior, const MachineSet& value, const WorldChanges& changes) {
  if (prior > ballot_->prior) {
    ballot_->prior = prior;
    ballot_->value = value;
    ballot_->changes = changes;
  } else if (ballot_->prior == 0) {
    ballot_->value &= value;
    ballot_->changes.merge(changes);
  }
}

bool Views::advance(Time now) {
  if (!is_quorum(ballot_->voters, ballot_->crashed)) return false;
  if (ballot_->accepting) {
    if (ballot_->value.none() && ballot_->changes.empty()) idle_view_at_ = now;
    enter(view_ + 1, members_ - ballot_->value, std::move(ballot_->changes));
    return true;
  }
  if (proposer(*ballot_) != self_) return false;
  ViewProposal second = *ballot_;
  second.accepting = true;
  second.voters.reset();
  if (second.prior == 0) settle_value(second);
  vote(std::move(second), {}, now);
  advance(now);
  return true;
}

// A machine stays if the same view gives it ranks, or if the others need its vote.
void Views::settle_value(ViewProposal& ballot) const {
  ballot.value |= ballot.crashed;
  for (const MachineId machine : std::exchange(ballot.changes.retirements, {})) {
    const auto needs_it = [machine](const WorldStart& start) {
      return std::ranges::count(start.slots, machine, &SlotRun::machine) > 0;
    };
    if (machine >= members_.size() || ballot.value[machine] ||
        !can_do_without(MachineSet(ballot.value).set(machine), live_) ||
        std::ranges::any_of(ballot.changes.starts, needs_it)) {
      continue;
    }
    ballot.value.set(machine);
    ballot.changes.retirements.push_back(machine);
  }
}

void Views::enter(std::uint32_t view, MachineSet members, WorldChanges changes) {
  view_ = view;
  members_ = std::move(members);
  changes_ = std::move(changes);
  if (!changes_.empty()) ++amendments_;
  for (const MachineId machine : changes_.joins) {
    if (machine < members_.size()) electorate_.set(machine);
  }
  electorate_ &= members_;
  members_.resize(members_.size() + changes_.admissions.size(), true);
  electorate_.resize(members_.size());
  patience_ = std::max(patience_, patience_among(members_.count()));
  ballot_.reset();
  accepted_ = 0;
  begun_ = 0;
}

}  // namespace tidelock::protocol::cluster
