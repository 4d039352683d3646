#include "protocol/data/relays.hpp"

#include <cmath>

#include "protocol/data/link_input.hpp"

namespace tidelock::protocol::data {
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

Relays::Relays(const Context& context, Links& links, Handlers& handlers)
    : context_(context), links_(links), counted_in_(context.directory.machines()) {
  handlers.for_engine.add(wire::Kind::kRelayed, std::bind_front(&Relays::take, this));
}

// Each crowded machine has its own relay in this machine's group.
std::optional<MachineId> Relays::relay_to(MachineId crowded) const {
  const auto width = static_cast<MachineId>(std::sqrt(context_.directory.machines()));
  const MachineId first = context_.self - context_.self % width;
  const MachineId size = std::min<MachineId>(width, context_.directory.machines() - first);
  for (MachineId step = 0; step < size; ++step) {
    const MachineId relay = first + (crowded + step) % size;
    if (relay == context_.self) break;
    if (relay != crowded && context_.is_live(relay)) return relay;
  }
  return std::nullopt;
}

// The other end chooses a relay, and the crowded one answers by the same way.
bool Relays::reroute(SharedLink& shared, Now now) {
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
bool Relays::keeps_batch_back(SharedLink& shared, Now now) {
  const Link& link = *shared.link;
  Route& route = shared.route;
  const bool is_batch = now.running < route.trunk_until && link.peer_is_crowded(now) &&
                        link.out.has_open_frame() && !link.out.has_unsent() && !link.frame_due();
  route.batch_kept = is_batch && std::exchange(route.batch_under_way, true);
  return route.batch_kept;
}

void Relays::note_arrival(SharedLink& shared, std::size_t bytes, std::optional<MachineId> relay,
                          Now now) {
  Route& route = shared.route;
  route.arrived_by = relay;
  route.batch_under_way = false;
  if (context_.directory.machines() < CrowdMeter::kSenders) return;
  if (now.running < route.trunk_until) {
    if (crowd_.is_crowded() && shared.link->in.holding())
      shared.link->answer();  // for the next batch
    return;
  }
  std::atomic<std::uint32_t>& counted = counted_in_[shared.id.peer];
  const std::uint32_t window = crowd_.window();
  const bool first = counted.load(std::memory_order_relaxed) != window;
  if (first) counted = window;
  crowd_.note_burst(bytes, shared.link->transit(now), first);
}

std::size_t Relays::send(const SharedLink& shared, std::span<const Bytes> frames) {
  std::size_t bytes = 0;
  for (const Bytes frame : frames) bytes += frame.size();
  const wire::Header header = wire::header_for<Relayed>(context_.self, shared.id.peer, bytes);
  const std::lock_guard lock(mutex_);
  std::byte* place =
      wire::start_record(relayed_.extend(wire::record_bytes(header.body_bytes)), header);
  place =
      wire::put(place, Relayed{shared.id.link_index, shared.route.relay.value_or(context_.self)});
  for (const Bytes frame : frames) place = std::ranges::copy(frame, place).out;
  has_relayed_ = true;
  return frames.size();
}

void Relays::take(Turn& turn, SharedLink& trunk, const wire::Record& record) {
  const wire::Header& header = record.header;
  Bytes frames = record.body;
  const auto body = wire::take<Relayed>(frames);
  const bool arrived = header.destination == context_.self;
  if (!body || !links_.is_possible({header.source, body->link_index}) ||
      !are_whole_frames(frames) || header.destination >= context_.directory.machines() ||
      header.source == context_.self || (arrived ? body->relay : header.source) != trunk.id.peer) {
    return;
  }
  turn.start_writing(trunk.mutex);
  trunk.route.use_as_trunk(turn.now.running);
  const std::lock_guard lock(mutex_);
  std::byte* place = relayed_.extend(wire::record_bytes(header.body_bytes));
  std::ranges::copy(record.body, wire::start_record(place, header));
  has_relayed_ = true;
}

// One thread at a time, so that each link's frames keep their order.
bool Relays::pass_on(Turn& turn, LinkInput& input) {
  if (!has_relayed_.load(std::memory_order_relaxed)) return false;
  std::unique_lock lock(mutex_);
  if (std::exchange(passing_, true)) return false;
  while (has_relayed_.exchange(false)) {
    const Buffer records = std::exchange(relayed_, {});
    lock.unlock();
    Bytes rest = records.view();
    while (const auto record = wire::take_record(rest)) {
      const wire::Header& header = record.header;
      Bytes frames = record.body;
      const Relayed body = wire::take<Relayed>(frames).value_or(Relayed{});
      if (header.destination == context_.self) {
        input.receive(turn, {header.source, body.link_index}, frames, body.relay);
      } else {
        put_on_trunk(turn, header.source == context_.self ? body.relay : header.destination,
                     record);
      }
    }
    lock.lock();
  }
  passing_ = false;
  return true;
}

void Relays::put_on_trunk(Turn& turn, MachineId next, const wire::Record& record) {
  // What is dropped here stalls its link, which then goes direct.
  SharedLink* trunk = context_.is_live(next) ? links_.open({next, 0}) : nullptr;
  if (trunk == nullptr) return;
  const std::lock_guard lock(trunk->mutex);
  if (!trunk->link) return;
  std::ranges::copy(record.body, trunk->start_record(record.header, turn.now));
  trunk->route.use_as_trunk(turn.now.running);
  trunk->mark(turn);
}

}  // namespace tidelock::protocol::data
