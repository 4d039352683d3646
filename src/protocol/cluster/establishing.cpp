// A machine that has joined, or returned to a new seat, is established once it has been given the
// list of every checkpoint whose registrar it is to be. A machine joins a round only when its
// stores have passed their lists on as far as they know to. So a few rounds in which no machine
// comes or goes prove that.
//
// They also prove that every list which was lost with the failed machines has been made again, if
// it had a copy left. Those failures are then written off, and no call need look for such copies.
#include "protocol/checkpoint/layout.hpp"
#include "protocol/cluster/gossip.hpp"

namespace tidelock::protocol::cluster {

// Seats are established in the order in which they were given.
Gossip::Seats Gossip::to_be_established() const {
  Seats end = established_;
  MachineId next = end.machines;
  for (; next < directory_.machines(); ++next) {
    if (roster_.final()[next]) continue;
    if (!directory_.has_joined(next)) break;
    end.machines = next + 1;
  }
  for (std::uint32_t index = directory_.seat_changes(); index-- > 0;) {
    const SeatChange& change = directory_.seat_change(index);
    if (change.returns <= end.returns) break;
    if (change.machines <= next) return {std::max(end.machines, change.machines), change.returns};
  }
  return end;
}

// The machines that have failed or changed seats since.
MachineSet Gossip::losses_since(const Losses& known) const {
  MachineSet lost = known.machines;
  lost.resize(roster_.final().size());
  lost = roster_.final() - lost;
  for (std::uint32_t index = known.seat_changes; index < directory_.seat_changes(); ++index)
    lost.set(directory_.seat_change(index).machine);
  return lost;
}

// A few losses call for no census, but they may keep a machine from being set aside.
bool Gossip::wants_calm_rounds() const {
  return to_be_established() > established_ ||
         losses_since(written_off_).count() >
             (has_checkpoints_ ? 0 : checkpoint::Layout::kSuccessors);
}

void Gossip::count_calm_round(Time now) {
  const Seats end = to_be_established();
  const std::array<std::size_t, 6> known{directory_.machines(),     roster_.final().count(),
                                         directory_.seat_changes(), established_.machines,
                                         established_.returns,      end.machines};
  calm_rounds_ = std::exchange(known_in_round_, known) == known ? calm_rounds_ + 1 : 1;
  if (calm_rounds_ < kRoundsToSpread) return;
  if (end > established_)
    learn({NewsItem::Kind::kEstablished, end.machines - 1, 0, end.returns}, now);
  if (losses_since(written_off_).none()) return;
  written_off_ = {roster_.final(), directory_.seat_changes()};
  lists_rested_.clear();
  owner_.write_off_failures();
}

}  // namespace tidelock::protocol::cluster
