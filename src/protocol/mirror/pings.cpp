#include "protocol/mirror/pings.hpp"

#include "protocol/timing.hpp"

namespace tidelock::protocol::mirror {
namespace {

constexpr int kFading = 256;  // a slow answer loses this part of its weight with each later one

}  // namespace

void Pings::watch(MachineId machine) {
  Peer& peer = peers_[machine];
  peer.is_wanted = true;
  if (!peer.known_at) peer.known_at = now_;
}

// Nobody is late with a first answer, for which a connection may have to be made.
bool Pings::tick() {
  std::erase_if(peers_, [this](const auto& each) { return is_final(machines_.state(each.first)); });
  bool has_changed = false;
  for (auto& [machine, peer] : peers_) {
    if (!std::exchange(peer.is_wanted, false)) peer.known_at.reset();
    if (peer.asked_at) {
      if (peer.best && now_ - *peer.asked_at >= timing::kLateAfter + 2 * peer.worst)
        has_changed |= machines_.set_late(machine, true);
    } else if (peer.known_at && (!peer.best || now_ - *peer.known_at >= timing::kPingEvery)) {
      peer.asked_at = now_;
      post_.send(machine, 0, Ping{});
    }
  }
  return has_changed;
}

bool Pings::receive(MachineId from, Note note) {
  if (note == Note::kPing) post_.send(from, 0, Pong{});
  const auto found = peers_.find(from);
  if (note != Note::kPong || found == peers_.end() || !found->second.asked_at) return false;
  Peer& peer = found->second;
  const Time trip = now_ - *std::exchange(peer.asked_at, std::nullopt);
  peer.best = std::min(peer.best.value_or(trip), trip);
  peer.worst = std::max(std::min(trip, timing::kHarmless), peer.worst - peer.worst / kFading);
  if (peer.known_at) peer.known_at = std::max(*peer.known_at, now_ - trip);
  return machines_.set_late(from, false);
}

}  // namespace tidelock::protocol::mirror
