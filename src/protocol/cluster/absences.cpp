// A view sets a silent machine aside, so that checkpoints need not wait for its expulsion. It then
// keeps no lists, as if it had failed, but is a member in all else. It asks for a new seat itself,
// which shows that it knows.
//
// Only one member is aside at a time. So it cannot commit a list without a successor who would
// hear of that, and what its ranks save is never lost to a rival registrar.
#include "protocol/checkpoint/layout.hpp"
#include "protocol/cluster/gossip.hpp"

namespace tidelock::protocol::cluster {

// The same on every machine that is in this view.
bool Gossip::may_change_seat(const SeatWish& wish) const {
  const MachineSet& voters = views_.electorate();
  if (wish.follows != directory_.seat_changes() || wish.machine >= voters.size() ||
      !voters[wish.machine]) {
    return false;
  }
  const std::optional<MachineId> absentee = directory_.absentee();
  return absentee == wish.machine ||
         (!(absentee && voters[*absentee]) && wish.follows < checkpoint::Term::kMostJoined);
}

std::uint32_t Gossip::turnover() const {
  MachineSet joined = views_.electorate();
  joined.resize(roster_.final().size());
  const std::size_t ever = (joined | roster_.final()).count();
  return static_cast<std::uint32_t>(ever - directory_.start().machines.size() +
                                    roster_.final().count() + directory_.seat_changes());
}

// It would be the registrar of such a list, and so may have said that it has passed all on. Failing
// that, each list had three holders at the last write-off, or all that were established.
bool Gossip::may_have_only_list(MachineId machine) const {
  const auto rested = lists_rested_.find(machine);
  if (rested != lists_rested_.end() && rested->second == turnover()) return false;
  MachineSet lost = recent_losses().set(machine);
  MachineSet others = ~(lost | roster_.final());
  others.resize(established_.machines);
  for_each_machine(MachineSet(lost),
                   [&](MachineId each) { lost[each] = !directory_.has_retired(each); });
  return lost.count() > checkpoint::Layout::kSuccessors || others.none();
}

// A machine may have its new seat before everybody has found it live.
void Gossip::change_seat(MachineId machine, Time now) {
  if (directory_.absentee() == machine) last_return_ = {machine, now};
  directory_.change_seat(machine, views_.members().size());
}

void Gossip::wish_for_seats(Time now) {
  wishes().seats.clear();
  SeatWish wish{directory_.seat_changes(), self_};
  if (directory_.absentee() != self_) {
    if (!has_checkpoints_ || detector_.silent().none() || !roster_.has_had_majority(now)) return;
    const MachineSet silent = (detector_.silent() & views_.electorate()) - roster_.final();
    wish.machine = static_cast<MachineId>(silent.find_first());
    const bool is_just_back =
        wish.machine == last_return_.first && now < last_return_.second + timing::kHarmless;
    if (silent.count() != 1 || is_just_back || wish.machine == self_ ||
        wish.machine == directory_.absentee() || may_have_only_list(wish.machine)) {
      return;
    }
  }
  if (may_change_seat(wish)) wishes().seats = {wish};
}

}  // namespace tidelock::protocol::cluster
