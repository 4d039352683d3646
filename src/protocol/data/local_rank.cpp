#include "protocol/data/local_rank.hpp"

namespace tidelock::protocol {

// Each thread loops its own records back, so two threads' could change places.
std::byte* DataPath::LocalRank::send(const wire::Header& header) {
  if (header.kind != wire::Kind::kIntent || !is_local(header.destination)) {
    return data.send(*turn, header);
  }
  data.send(*turn, {0, header.kind, header.source, header.destination});
  LocalRank& receiver = data.local(header.destination);
  start_writing(*turn, receiver.mail_mutex);
  return wire::start_record(receiver.mail.extend(wire::record_bytes(header.body_bytes)), header);
}

Buffer DataPath::LocalRank::take_mail() {
  start_writing(*turn, mail_mutex);
  return std::exchange(mail, {});
}

wire::Reach DataPath::LocalRank::reach_of(Rank other) {
  if (other >= data.directory_.ranks()) return wire::Reach::kFailed;
  const Peer& peer = data.peers_[data.directory_.machine_of(other)];
  if (is_final(peer.state)) return wire::Reach::kFailed;
  return peer.given_up ? wire::Reach::kUnreachable : wire::Reach::kLive;
}

bool DataPath::LocalRank::is_outnumbered() {
  std::ptrdiff_t lead = 0;  // of the live machines over the silent ones
  bool has_given_up = false;
  for (MachineId machine = 0; machine < data.peers_.size(); ++machine) {
    const Peer& peer = data.peers_[machine];
    const MachineState state = peer.state;
    if (is_final(state)) continue;
    lead += state == MachineState::kLive ? 1 : -1;
    has_given_up |= peer.given_up;
  }
  return has_given_up && lead < 0;
}

}  // namespace tidelock::protocol
