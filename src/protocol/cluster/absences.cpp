// A view sets a silent machine aside, so that checkpoints need not wait for its expulsion. It then
// keeps no lists, as if it had failed, but is a member in all else. It asks for a new seat itself,
// which shows that it knows.
//
// None is set aside that may have missed another's absence and any further loss. So of a list's
// three holders one is left who can pass it on, or has done so, unless two have failed. And one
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
  if (heartbeat.lists_rested == 0 || heartbeat.view < followed_view_) return;
  const std::uint32_t present = turnover();
  if (heartbeat.lists_rested < present) return;
  Losses& followed = lists_rested_[machine];
  if (followed.turnover != present) followed = {unseated(), directory_.seat_changes(), present};
}

// Each of its lists had three holders, or all that were established, when it last said that it had
// passed them on. Failing that, it was so at the last write-off.
//
// With teams, a list that failures alone have left to it is no reason to wait. Nobody else knows of
// it, so the machine is about to be expelled, unless the repairs that it holds up put that off.
bool Gossip::may_have_only_list(MachineId machine) const {
  const auto rested = lists_rested_.find(machine);
  const Losses& followed = rested == lists_rested_.end() ? written_off_ : rested->second;
  if (rested != lists_rested_.end() && followed.turnover == turnover()) return false;
  MachineSet lost = losses_since(followed).set(machine);
  MachineSet others = ~(lost | unseated());
  others.resize(established_.machines);
  if (others.none()) return true;
  if (directory_.start().has_teams() && (lost - roster_.final()).count() == 1) return false;
  for_each_machine(MachineSet(lost),
                   [&](MachineId each) { lost[each] = !directory_.has_retired(each); });
  return lost.count() > checkpoint::Layout::kSuccessors;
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
// That is worth it only with teams, where a second silence puts off the first one's expulsion.
std::optional<MachineId> Gossip::next_absentee(Time now) const {
  if (!has_checkpoints_ || detector_.silent().none() || !roster_.has_had_majority(now)) return {};
  const MachineSet silent = detector_.silent() & views_.electorate();
  const MachineSet aside = unseated() - roster_.final();
  if (!directory_.start().has_teams() && (silent.count() != 1 || aside.any())) return {};
  std::optional<MachineId> found;
  for_each_machine(silent - aside, [&](MachineId machine) {
    const auto back = returned_at_.find(machine);
    const bool is_just_back = back != returned_at_.end() && now - back->second < timing::kHarmless;
    if (!found && !is_just_back && !may_have_only_list(machine)) found = machine;
  });
  return found;
}

// The view that a lifeline told of may have been lost with all who knew it.
void Gossip::wish_for_seats(Time now) {
  wishes().seats.clear();
  const auto machine = directory_.is_aside(self_) || is_told_aside_ ? self_ : next_absentee(now);
  if (!machine) return;
  const SeatWish wish{directory_.seat_changes(), *machine};
  if (may_change_seat(wish)) wishes().seats = {wish};
}

}  // namespace tidelock::protocol::cluster
