// A machine that has joined is established once it has been given the list of every checkpoint
// whose registrar it is to be. A machine joins a round only when its stores have passed their lists
// on as far as they know to. So a few rounds in which no machine comes or goes prove that.
//
// They also prove that every list which was lost with the failed machines has been made again, if
// it had a copy left. Those failures are then written off, and no call need look for such copies.
#include "protocol/checkpoint/layout.hpp"
#include "protocol/cluster/gossip.hpp"

namespace tidelock::protocol::cluster {

// Machines are established in the order of their ids.
MachineId Gossip::to_be_established() const {
  MachineId end = established_;
  for (MachineId next = end; next < directory_.machines(); ++next) {
    if (roster_.final()[next]) continue;
    if (!directory_.has_joined(next)) break;
    end = next + 1;
  }
  return end;
}

// Fewer failures cannot have taken a whole list.
bool Gossip::wants_calm_rounds() const {
  return to_be_established() > established_ ||
         roster_.final().count() > written_off_ + checkpoint::Layout::kSuccessors;
}

void Gossip::count_calm_round(Time now) {
  const MachineId end = to_be_established();
  const std::array<std::size_t, 4> known{directory_.machines(), roster_.final().count(),
                                         established_, end};
  calm_rounds_ = std::exchange(known_in_round_, known) == known ? calm_rounds_ + 1 : 1;
  if (calm_rounds_ < kRoundsToSpread) return;
  if (end > established_) learn({NewsItem::Kind::kEstablished, end - 1}, now);
  const std::size_t failed = roster_.final().count();
  if (std::exchange(written_off_, failed) != failed) owner_.write_off_failures();
}

}  // namespace tidelock::protocol::cluster
