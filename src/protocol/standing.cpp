#include "protocol/standing.hpp"

#include <functional>
#include <limits>

#include "protocol/timing.hpp"

namespace tidelock::protocol {

constexpr Standing::Ticket kEveryTicket = std::numeric_limits<Standing::Ticket>::max();

Standing::Standing(const Directory& directory, MachineId self)
    : self_(self), pace_(timing::retry_pace(directory.machines())), peers_(directory.machines()) {
  peers_[self].vouched = kEveryTicket;
  count();
}

void Standing::add_machine(Ticket latest) {
  peers_.emplace_back();
  settled_ = std::min(settled_, latest);
  count();
}

void Standing::machine_changed(MachineId machine, MachineState state) {
  peers_[machine].state = state;
  if (is_final(state)) count();
}

std::vector<Standing::Request> Standing::ask(Ticket ticket, Time now) {
  std::vector<Request> requests;
  if (settled_ >= ticket) return requests;
  if (settled_ >= std::exchange(latest_, ticket)) next_ = 0;  // those paths are open already
  const auto is_awaited = [&](const Peer& peer) {
    return peer.asked > std::max(peer.vouched, settled_) && now - peer.asked_at < pace_;
  };
  std::size_t awaited = std::ranges::count_if(peers_, is_awaited);
  for (std::size_t left = peers_.size(); left > 0 && awaited < kMostAwaited; --left) {
    const auto machine = static_cast<MachineId>((self_ + next_++) % peers_.size());
    Peer& peer = peers_[machine];
    if (peer.state != MachineState::kLive || peer.vouched >= ticket || is_awaited(peer)) continue;
    ++awaited;
    peer.asked = ticket;
    peer.asked_at = now;
    if (peer.owed <= std::max(peer.vouched, settled_)) {
      peer.owed = ticket;
      peer.owed_since = now;
    }
    requests.push_back({machine, Way::kDatagram});
    if (peer.needs_stream || now - peer.owed_since >= timing::kProbeEvery) {
      requests.push_back({machine, Way::kStream});
    }
  }
  return requests;
}

void Standing::vouched(MachineId machine, Ticket ticket, Way way) {
  Peer& peer = peers_[machine];
  if (way == Way::kDatagram) peer.needs_stream = false;
  if (ticket <= peer.vouched) return;
  peer.needs_stream = way == Way::kStream;
  peer.vouched = ticket;
  if (ticket > settled_) count();
}

void Standing::count() {
  std::vector<Ticket> tickets;
  for (const Peer& peer : peers_) {
    if (!is_final(peer.state)) tickets.push_back(peer.vouched);
  }
  if (tickets.size() <= kFew) {
    settled_ = kEveryTicket;
    return;
  }
  const auto middle = tickets.begin() + std::ssize(tickets) / 2;
  std::ranges::nth_element(tickets, middle, std::greater());
  settled_ = std::max(settled_, *middle);
}

}  // namespace tidelock::protocol
