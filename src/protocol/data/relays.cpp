// Carries the short frames of many machines to a crowded one in few packets, and its answers back.
//
// Machines form groups of about the square root of their number, and one of each group relays for
// the rest. It takes their frames as records on its own links, and keeps one batch at a time on the
// way to the crowded machine. Frames are numbered, acknowledged and leased from end to end, so a
// relay that fails is only a broken connection: the link goes direct, and sends them again.
#include <cmath>

#include "protocol/data/shared_link.hpp"

namespace tidelock::protocol {
namespace {

// More than this fills packets by itself. It also bounds what a relay holds.
constexpr std::size_t kMostRelayed = 16 * 1024;

// Followed by whole frames. The record's source and destination are machines.
struct Relayed {
  static constexpr wire::Kind kKind = wire::Kind::kRelayed;
  std::uint32_t link_index = 0;
  MachineId relay = 0;
};

}  // namespace

// Each crowded machine has its own relay in this machine's group.
std::optional<MachineId> DataPath::relay_to(MachineId crowded) const {
  const auto width = static_cast<MachineId>(std::sqrt(peers_.size()));
  const MachineId first = self_ - self_ % width;
  const MachineId size = std::min<MachineId>(width, peers_.size() - first);
  for (MachineId step = 0; step < size; ++step) {
    const MachineId relay = first + (crowded + step) % size;
    if (relay == self_) break;
    if (relay != crowded && peers_[relay].state == MachineState::kLive) return relay;
  }
  return std::nullopt;
}

// The other end chooses a relay, and the crowded one answers by the same way.
bool DataPath::reroute(SharedLink& shared, Now now) {
  Link& link = *shared.link;
  Route& route = shared.route;
  const bool crowded = crowd_.is_crowded();
  link.announce_crowd(crowded);
  std::optional<MachineId> relay;
  if (crowded != link.peer_is_crowded(now)) {
    if (link.out.backlog() > kMostRelayed || (route.relay && link.is_stalled(now))) {
      route.direct_until = now.running + timing::kDirectFor;
    }
    if (now.running >= route.direct_until) {
      relay = crowded ? route.arrived_by : relay_to(shared.id.peer);
    }
  }
  if (std::exchange(route.relay, relay) == relay) return false;
  link.out.restart();
  return true;
}

// The relay's own records wait with the rest, or its ranks would get far more than their share.
bool DataPath::keeps_batch_back(SharedLink& shared, Now now) {
  const Link& link = *shared.link;
  Route& route = shared.route;
  const bool is_batch = now.running < route.trunk_until && link.peer_is_crowded(now) &&
                        link.out.has_open_frame() && !link.out.has_unsent() && !link.frame_due();
  route.batch_kept = is_batch && std::exchange(route.batch_under_way, true);
  return route.batch_kept;
}

void DataPath::note_arrival(SharedLink& shared, std::size_t bytes, std::optional<MachineId> relay,
                            Now now) {
  Route& route = shared.route;
  route.arrived_by = relay;
  route.batch_under_way = false;
  if (peers_.size() < CrowdMeter::kSenders) return;
  if (now.running < route.trunk_until) {
    if (crowd_.is_crowded() && shared.link->in.holding())
      shared.link->answer();  // for the next batch
    return;
  }
  std::atomic<std::uint32_t>& counted = peers_[shared.id.peer].counted_in;
  const std::uint32_t window = crowd_.window();
  const bool first = counted.load(std::memory_order_relaxed) != window;
  if (first) counted = window;
  crowd_.note_burst(bytes, shared.link->transit(now), first);
}

std::size_t DataPath::send_by_relay(const SharedLink& shared, std::span<const Bytes> frames) {
  std::size_t bytes = 0;
  for (const Bytes frame : frames) bytes += frame.size();
  const wire::Header header = wire::header_for<Relayed>(self_, shared.id.peer, bytes);
  const std::lock_guard lock(relayed_mutex_);
  std::byte* place =
      wire::start_record(relayed_.extend(wire::record_bytes(header.body_bytes)), header);
  place = wire::put(place, Relayed{shared.id.link_index, shared.route.relay.value_or(self_)});
  for (const Bytes frame : frames) place = std::ranges::copy(frame, place).out;
  has_relayed_ = true;
  return frames.size();
}

void DataPath::take_relayed(Turn& turn, SharedLink& trunk, const wire::Record& record) {
  const wire::Header& header = record.header;
  Bytes frames = record.body;
  const auto body = wire::take<Relayed>(frames);
  const bool arrived = header.destination == self_;
  if (!body || body->link_index >= most_links_per_peer_ || !are_whole_frames(frames) ||
      std::max(header.source, header.destination) >= peers_.size() || header.source == self_ ||
      (arrived ? body->relay : header.source) != trunk.id.peer) {
    return;
  }
  start_writing(turn, trunk.mutex);
  trunk.route.use_as_trunk(turn.now_.running);
  const std::lock_guard lock(relayed_mutex_);
  std::byte* place = relayed_.extend(wire::record_bytes(header.body_bytes));
  std::ranges::copy(record.body, wire::start_record(place, header));
  has_relayed_ = true;
}

// One thread at a time, so that each link's frames keep their order. Returns whether it was this
// one.
bool DataPath::pass_relayed(Turn& turn) {
  if (!has_relayed_.load(std::memory_order_relaxed)) return false;
  std::unique_lock lock(relayed_mutex_);
  if (std::exchange(passing_relayed_, true)) return false;
  while (has_relayed_.exchange(false)) {
    const Buffer records = std::exchange(relayed_, {});
    lock.unlock();
    Bytes rest = records.view();
    while (const auto record = wire::take_record(rest)) {
      const wire::Header& header = record.header;
      Bytes frames = record.body;
      const Relayed body = wire::take<Relayed>(frames).value_or(Relayed{});
      if (header.destination == self_) {
        receive(turn, {header.source, body.link_index}, frames, body.relay);
      } else {
        put_on_trunk(turn, header.source == self_ ? body.relay : header.destination, record);
      }
    }
    lock.lock();
  }
  passing_relayed_ = false;
  return true;
}

void DataPath::put_on_trunk(Turn& turn, MachineId next, const wire::Record& record) {
  // What is dropped here stalls its link, which then goes direct.
  SharedLink* trunk =
      peers_[next].state == MachineState::kLive ? open_link(turn, {next, 0}) : nullptr;
  if (trunk == nullptr) return;
  const std::lock_guard lock(trunk->mutex);
  if (!trunk->link) return;
  std::byte* place = trunk->link->append(wire::record_bytes(record.header.body_bytes), turn.now_);
  std::ranges::copy(record.body, wire::start_record(place, record.header));
  trunk->route.use_as_trunk(turn.now_.running);
  mark(turn, *trunk);
}

}  // namespace tidelock::protocol
