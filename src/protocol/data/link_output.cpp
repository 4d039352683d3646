#include "protocol/data/link_output.hpp"

namespace tidelock::protocol::data {
namespace {

void try_bypass(SharedLink& shared, Transport& transport) {
  Link& link = *shared.link;
  const std::optional<Bytes> frame = link.out.lone_short_frame();
  const Bypass::Use use = frame ? link.bypass.choose() : Bypass::Use::kNone;
  if (use == Bypass::Use::kNone) return;
  const bool left = transport.send_datagram(shared.id, link.bypass.peer_port(), *frame);
  if (left && use == Bypass::Use::kAlone) link.out.withhold();
}

void repeat(SharedLink& shared, Now now, Transport& transport) {
  Link& link = *shared.link;
  // A full path loses packets too, and copies would only crowd out its connections.
  if (link.bypass.peer_port() == 0 || link.was_behind_full_path(now.running)) return;
  link.repeater.send(link.out, now.running, [&](Bytes piece) {
    transport.send_datagram(shared.id, link.bypass.peer_port(), piece);
  });
}

}  // namespace

void transmit(SharedLink& shared, const Turn& turn, const EndLog& ends, Relays& relays,
              Transport& transport) {
  const Now now = turn.now;
  const std::lock_guard lock(shared.mutex);
  shared.to_flush = nullptr;
  shared.is_pressed = false;
  shared.unhurried_since.reset();
  if (!shared.link) return;
  if (Relays::keeps_batch_back(shared, now)) return;
  shared.link->set_load(turn.is_behind, shared.received.is_full());
  shared.link->flush(now, ends.is_up_to_date(shared));
  relays.reroute(shared, now);
  if (!shared.route.relay) {
    shared.link->repeater.is_on() ? repeat(shared, now, transport) : try_bypass(shared, transport);
  }
  Outbound& out = shared.link->out;
  std::array<Bytes, 16> frames;
  while (const std::size_t count = out.unsent(frames)) {
    const std::span<const Bytes> burst(frames.data(), count);
    const std::size_t taken =
        shared.route.relay ? relays.send(shared, burst) : transport.send(shared.id, burst);
    out.sent(taken);
    if (taken < count) return;
  }
}

}  // namespace tidelock::protocol::data
