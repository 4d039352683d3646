#include "protocol/machine.hpp"

namespace tidelock::protocol {
namespace {

using wire::Kind;

// A promise outlasts its lease even if the promiser's clock jumps, and the other's is 15% slower.
static_assert((Link::kPromise - Machine::kLongestStep) * 85 >= Link::kLease * 100);

// Links may always queue a little, and more while all of them together stay within a budget.
constexpr std::size_t kSmallBacklog = 512 * 1024;
constexpr std::size_t kLargeBacklog = 8 << 20;
constexpr std::size_t kBacklogBudget = 32 << 20;

}  // namespace

Machine::Machine(const Job& job, MachineId self, Host& host, Time clock)
    : job_(job),
      self_(self),
      host_(host),
      now_{.real = clock},
      peers_(job.machines.size()),
      local_index_(job.machine_of.size()),
      failed_(job.machine_of.size()),
      server_(*this, now_.running, job.hold_limit),
      membership_(job, self, *this, now_.running) {
  for (Rank rank = 0; rank < job.machine_of.size(); ++rank) {
    if (!is_local(rank)) continue;
    local_index_[rank] = static_cast<std::uint32_t>(locals_.size());
    locals_.push_back({.rank = rank, .touched = std::vector<bool>(peers_.size())});
  }
  if (locals_.empty()) announce_progress();
}

Machine::~Machine() = default;

void Machine::set_clock(Time clock) {
  if (clock <= now_.real) return;
  const Time step = clock - std::exchange(now_.real, clock);
  now_.running += std::min(step, kLongestStep);
  if (step > kLongestStep) membership_.woke(step - kLongestStep, now_.running);
}

bool Machine::from_rank(Rank rank, const wire::Record& given) {
  const wire::Record record{
      {given.header.body_bytes, given.header.kind, rank, given.header.destination}, given.body};
  LocalRank& sender = local(rank);
  const Rank destination = record.header.destination;
  if (destination >= job_.machine_of.size()) return false;
  if (record.header.kind != Kind::kMessage && !wire::is_request(record.header.kind)) {
    return control(sender, record);
  }
  if (expelled_) return true;
  const MachineId machine = job_.machine_of[destination];
  if (machine == self_) {
    accept(record, 0);
  } else {
    sender.touched[machine] = true;
    forward(record);
  }
  return true;
}

// Acts on a record for one of this machine's ranks.
void Machine::accept(const wire::Record& record, std::uint32_t era) {
  const wire::Header& header = record.header;
  if (wire::is_request(header.kind)) {
    server_.handle(record, era);
  } else if (header.kind == Kind::kMessage || wire::is_reply(header.kind)) {
    forward(record);
  } else if (header.kind == Kind::kRevoke) {
    if (const auto body = record.as<wire::Revoke>()) revoke(header, body->epoch);
  } else if (header.kind == Kind::kRevokeDone) {
    if (const auto body = record.as<wire::RevokeDone>()) {
      server_.revoke_done(header.source, body->epoch);
    }
  }
}

void Machine::forward(const wire::Record& record) {
  std::copy_n(record.body.data(), record.body.size(), send(record.header));
}

std::byte* Machine::send(const wire::Header& header) {
  const MachineId machine = job_.machine_of[header.destination];
  if (machine != self_) return append(machine, header);
  const std::size_t bytes = wire::record_bytes(header.body_bytes);
  const bool for_engine = header.kind == Kind::kRevoke || header.kind == Kind::kRevokeDone;
  return wire::start_record(
      for_engine ? loopback_.extend(bytes) : host_.deliver(header.destination, bytes), header);
}

std::byte* Machine::append(MachineId peer, const wire::Header& header) {
  const std::size_t bytes = wire::record_bytes(header.body_bytes);
  Link* stream = link(peer);
  if (stream == nullptr) {
    void_.clear();
    return void_.extend(bytes);
  }
  mark_dirty(peer);
  return wire::start_record(stream->append(bytes, now_), header);
}

Link* Machine::link(MachineId machine) {
  Peer& peer = peers_[machine];
  if (!peer.link && !is_final(peer.state) && !expelled_) {
    peer.link = std::make_unique<Link>(peer.era);
    linked_.push_back(machine);
  }
  return peer.link.get();
}

void Machine::mark_dirty(MachineId peer) {
  if (!std::exchange(peers_[peer].dirty, true)) dirty_.push_back(peer);
}

bool Machine::received(MachineId machine, std::size_t bytes) {
  Peer& peer = peers_[machine];
  const std::uint32_t era = peer.link->peer_era();
  const bool round_trip = peer.link->received(bytes, now_);
  // Before anything that was held is applied: the peer may have given up on it.
  if (peer.link->peer_era() != era) reclaim_machine(machine, Cause::kUnreachable);
  if (round_trip && (peer.state != MachineState::kLive || now_.real - peer.vouched_at >= 100ms)) {
    peer.vouched_at = now_.real;
    membership_.round_trip_completed(machine, now_.running);
  }
  if (!peer.link) return true;
  if (peer.state == MachineState::kLive && peer.link->leased(now_)) {
    if (server_.has_deferred()) server_.retry();
    deliver_held(machine, *peer.link);
  }
  if (peer.link->frame_due()) mark_dirty(machine);
  return !peer.link->in.malformed();
}

void Machine::deliver_held(MachineId peer, Link& link) {
  const auto on = [&](Rank rank, MachineId machine) {
    return rank < job_.machine_of.size() && job_.machine_of[rank] == machine;
  };
  while (link.in.holding()) {
    Bytes payload = link.in.take_payload();
    while (const auto record = wire::take_record(payload)) {
      if (!on(record.header.source, peer)) continue;
      if (record.header.kind != Kind::kOriginState) {
        if (on(record.header.destination, self_)) accept(record, link.peer_era());
      } else if (const auto state = record.as<wire::OriginState>()) {
        server_.origin_changed(record.header.source, state->condition);
      }
    }
  }
}

void Machine::datagram(MachineId from, Bytes payload) {
  membership_.receive(from, payload, now_.running);
}

void Machine::crash_confirmed(MachineId peer) { membership_.crash_confirmed(peer, now_.running); }

void Machine::abort_job(const Verdict& verdict) {
  membership_.announce_abort(verdict, now_.running);
}

bool Machine::congested(Rank destination) const {
  if (destination >= job_.machine_of.size()) return false;
  const Peer& peer = peers_[job_.machine_of[destination]];
  if (!peer.link || peer.link->out.backlog() < kSmallBacklog) return false;
  // A stream that may be broken must not hold up the rank's traffic to others.
  if (peer.state != MachineState::kLive || !peer.link->leased(now_)) return false;
  return peer.link->out.backlog() >= kLargeBacklog || backlog_ >= kBacklogBudget;
}

void Machine::tick() {
  membership_.tick(now_.running);
  tick_peers();
  tick_ranks();
  if (!expelled_) server_.tick();
}

void Machine::run_loopback() {
  while (!loopback_.empty()) {
    const Buffer records = std::exchange(loopback_, {});
    Bytes rest = records.view();
    while (const auto record = wire::take_record(rest)) accept(record, 0);
  }
}

void Machine::flush() {
  run_loopback();
  if (!unannounced_.empty()) {
    announce_ends();
    announce_progress();
  }
  while (!dirty_.empty()) {
    const MachineId machine = dirty_.back();
    dirty_.pop_back();
    Peer& peer = peers_[machine];
    peer.dirty = false;
    if (!peer.link) continue;
    peer.link->flush(now_);
    host_.link_ready(machine);
  }
}

Snapshot Machine::snapshot() {
  Snapshot snapshot;
  for (const Peer& peer : peers_) snapshot.machines.push_back(peer.state);
  for (Rank rank = 0; rank < failed_.size(); ++rank) {
    if (failed_[rank] || is_final(peers_[job_.machine_of[rank]].state)) {
      snapshot.failed_ranks.push_back(rank);
    }
  }
  server_.describe(snapshot);
  return snapshot;
}

}  // namespace tidelock::protocol
