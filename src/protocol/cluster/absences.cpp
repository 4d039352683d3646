// A view sets a machine aside that is silent, or to blame for a stuck link, so that checkpoints
// need not wait for its expulsion. It then keeps no lists, as if it had failed, but is a member in
// all else. It asks for a new seat itself, which shows that it knows.
//
// None is set aside that may have missed another's absence and any further loss. So of a list's
// three holders one is left who can pass it on, or has done so. And one
// that is aside cannot commit a list without a successor who would hear of that, so what its ranks
// save is never lost to a rival registrar.
#include "protocol/checkpoint/layout.hpp"
#include "protocol/cluster/gossip.hpp"

namespace tidelock::protocol::cluster {

// The same on every machine that is in this view.
bool Gossip::may_change_seat(const SeatWish& wish) const {
  const MachineSet& voters = views_.electorate();
  return wish.follows == directory_.seat_changes() && wish.machine < voters.size() &&
         voters[wish.machine] &&
         (directory_.is_aside(wish.machine) || wish.follows < checkpoint::Term::kMostJoined);
}

std::uint32_t Gossip::turnover() const {
  MachineSet joined = views_.electorate();
  joined.resize(roster_.final().size());
  const std::size_t ever = (joined | roster_.final()).count();
  return static_cast<std::uint32_t>(ever - directory_.start().machines.size() +
                                    roster_.final().count() + directory_.seat_changes());
}

// The machines that have failed or are aside.
MachineSet Gossip::unseated() const {
  MachineSet found = roster_.final();
  for (MachineId id = 0; id < found.size(); ++id) found[id] |= directory_.is_aside(id);
  return found;
}

void Gossip::follow_rest(MachineId machine, const Heartbeat& heartbeat) {
  if ((heartbeat.lists_rested == 0 && !has_checkpoints_) || heartbeat.view < followed_view_) return;
  const std::uint32_t present = turnover();
  if (heartbeat.lists_rested < present) return;
  Losses& followed = lists_rested_[machine];
  if (followed.turnover != present) followed = {unseated(), directory_.seat_changes(), present};
  followed.fellows = heartbeat.fellows.value_or(Fellows{});
}

// The losses since it last said that it had passed its lists on, or else since the last write-off.
// Each of them then had three holders, or all that were established.
MachineSet Gossip::missed_by(MachineId machine) const {
  const auto rested = lists_rested_.find(machine);
  return losses_since(rested == lists_rested_.end() ? written_off_ : rested->second);
}

// The established ones.
MachineSet Gossip::seated_but(const MachineSet& lost) const {
  MachineSet others = ~(lost | unseated());
  others.resize(established_.machines);
  return others;
}

bool Gossip::may_have_all_of_a_list(MachineSet lost) const {
  if (seated_but(lost).none()) return true;
  for_each_machine(MachineSet(lost),
                   [&](MachineId each) { lost[each] = !directory_.has_retired(each); });
  return lost.count() > checkpoint::Layout::kSuccessors;
}

// Machines that have failed can have made no new list with it since it named its fellows.
bool Gossip::may_have_only_list(MachineId machine) const {
  const auto rested = lists_rested_.find(machine);
  if (rested != lists_rested_.end() && rested->second.turnover == turnover()) return false;
  const MachineSet missed = missed_by(machine).reset(machine);
  if (!may_have_all_of_a_list(MachineSet(missed).set(machine))) return false;
  if (rested == lists_rested_.end() || !directory_.start().has_teams() ||
      !missed.is_subset_of(roster_.final()) || seated_but(MachineSet(missed).set(machine)).none()) {
    return true;
  }
  bool shares_one = false;
  for_each_machine(missed, [&](MachineId one) {
    for_each_machine(missed, [&](MachineId other) {
      shares_one |= rested->second.fellows.has(Fellows::mark_of(one, other));
    });
  });
  return shares_one;
}

// Otherwise nobody may be left to say who has a last copy. One that is aside has passed this test.
bool Gossip::are_all_lists_heard(Time now) const {
  if (!has_checkpoints_) return true;
  MachineSet quiet = roster_.quiet(now) & views_.electorate();
  if (quiet.any()) quiet -= unseated();
  bool are_heard = true;
  for_each_machine(quiet, [&](MachineId machine) {
    const MachineSet lost = missed_by(machine) | quiet;
    are_heard = are_heard && (roster_.is_one_fault(lost) || !may_have_all_of_a_list(lost));
  });
  return are_heard;
}

// A machine may have its new seat before everybody has found it live.
void Gossip::change_seat(MachineId machine, Time now) {
  std::erase_if(returned_at_,
                [&](const auto& each) { return now - each.second >= timing::kHarmless; });
  if (directory_.is_aside(machine)) returned_at_[machine] = now;
  is_told_aside_ &= machine != self_;
  directory_.change_seat(machine, views_.members().size());
}

// A second would cost the first its way of outliving all the others: see Machine::seat_changed().
// That is worth it only with teams, whose machines are then expelled early.
//
// The sick end of a stuck link is the last to hear how the trials went, so it blames nobody.
std::optional<MachineId> Gossip::next_absentee(Time now) const {
  if (!has_checkpoints_ || !roster_.has_had_majority(now)) return {};
  MachineSet absent = detector_.silent();
  if (const MachineSet stuck = roster_.stuck(timing::kStallTried, now);
      stuck.any() && !roster_.suspects(now)[self_]) {
    absent |= stuck;
  }
  absent &= views_.electorate();
  if (absent.none()) return {};
  const MachineSet aside = unseated() - roster_.final();
  if (!directory_.start().has_teams() && (absent.count() != 1 || aside.any())) return {};
  std::optional<MachineId> found;
  for_each_machine(absent - aside, [&](MachineId machine) {
    const auto back = returned_at_.find(machine);
    const bool is_just_back = back != returned_at_.end() && now - back->second < timing::kHarmless;
    if (!found && !is_just_back && !may_have_only_list(machine)) found = machine;
  });
  return found;
}

// A machine stays aside while its links are stuck. The view that a lifeline told of may have been
// lost with all who knew it.
void Gossip::wish_for_seats(Time now) {
  wishes().seats.clear();
  if (directory_.is_aside(self_) && stalls_.suspects(~roster_.live(), 0s, now)[self_]) return;
  const auto machine = directory_.is_aside(self_) || is_told_aside_ ? self_ : next_absentee(now);
  if (!machine) return;
  const SeatWish wish{directory_.seat_changes(), *machine};
  if (may_change_seat(wish)) wishes().seats = {wish};
}

}  // namespace tidelock::protocol::cluster
