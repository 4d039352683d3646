// Applies what other machines sent, under their leases, and hands frames to the transport.
#include <boost/container/small_vector.hpp>

#include "protocol/data/local_rank.hpp"
#include "protocol/data/shared_link.hpp"

namespace tidelock::protocol {

using wire::Kind;

DataPath::SharedLink* DataPath::open_link(Turn& turn, LinkId id) {
  if (SharedLink* shared = slot(id).load(std::memory_order_acquire)) return shared;
  stop_writing(turn);
  const std::lock_guard lock(links_mutex_);
  Peer& peer = peers_[id.peer];
  if (slot(id).load() == nullptr && !is_parted(peer.state) && !expelled_) {
    links_.push_back(std::make_unique<SharedLink>(id, peer.link_generation, lease_clock_,
                                                  peers_.size(),
                                                  transport_.datagram_terms(id.link_index)));
    slot(id) = links_.back().get();
    if (!std::exchange(peer.linked, true)) linked_.push_back(id.peer);
  }
  return slot(id).load();
}

std::vector<DataPath::SharedLink*> DataPath::links() {
  const std::lock_guard lock(links_mutex_);
  std::vector<SharedLink*> all(links_.size());
  std::ranges::transform(links_, all.begin(), [](const auto& shared) { return shared.get(); });
  return all;
}

std::vector<MachineId> DataPath::linked_machines() {
  const std::lock_guard lock(links_mutex_);
  return linked_;
}

void DataPath::with_link(Turn& turn, LinkId id, const std::function<void(Link&)>& action) {
  if (SharedLink* shared = slot(id).load()) {
    start_writing(turn, shared->mutex);
    if (shared->link) action(*shared->link);
    if (shared->link && shared->link->frame_due()) mark(turn, *shared);
  }
  stop_writing(turn);
}

void DataPath::each_link(Turn& turn, MachineId peer, const std::function<void(Link&)>& action) {
  for (std::uint32_t link_index = 0; link_index < most_links_per_peer_; ++link_index) {
    with_link(turn, {peer, link_index}, action);
  }
}

void DataPath::mark(Turn& turn, SharedLink& shared) {
  if (std::exchange(shared.to_flush, &turn) != &turn) turn.links_.push_back(&shared);
}

void DataPath::transmit(Turn& turn, SharedLink& shared) {
  const std::lock_guard lock(shared.mutex);
  shared.to_flush = nullptr;
  if (!shared.link) return;
  if (keeps_batch_back(shared, turn.now_)) return;
  shared.link->flush(turn.now_);
  reroute(shared, turn.now_);
  if (!shared.route.relay) try_bypass(shared);
  Outbound& out = shared.link->out;
  std::array<Bytes, 16> frames;
  while (const std::size_t count = out.unsent(frames)) {
    const std::span<const Bytes> burst(frames.data(), count);
    const std::size_t taken =
        shared.route.relay ? send_by_relay(shared, burst) : transport_.send(shared.id, burst);
    out.sent(taken);
    if (taken < count) return;
  }
}

void DataPath::try_bypass(SharedLink& shared) {
  Link& link = *shared.link;
  const std::optional<Bytes> frame = link.out.lone_short_frame();
  const Bypass::Use use = frame ? link.bypass.choose() : Bypass::Use::kNone;
  if (use == Bypass::Use::kNone) return;
  const bool left = transport_.send_datagram(shared.id, link.bypass.peer_port(), *frame);
  if (left && use == Bypass::Use::kAlone) link.out.withhold();
}

void DataPath::resume(Turn& turn, LinkId id, bool lost) {
  SharedLink* shared = open_link(turn, id);
  if (shared == nullptr) return;
  turn.now_ = clock_.now();
  const std::lock_guard lock(shared->mutex);
  if (shared->link && lost) shared->link->connected(turn.now_);
  mark(turn, *shared);
}

void DataPath::set_state(MachineId machine, MachineState state) {
  {
    const std::lock_guard lock(links_mutex_);
    peers_[machine].state = state;
    if (state == MachineState::kLive) peers_[machine].given_up = false;
    if (machine == self_ && is_final(state)) expelled_ = true;
  }
  tell_checkpoint_stores(machine);
  if (is_final(state)) close_links(machine);
}

void DataPath::close_links(MachineId machine) {
  for (SharedLink* shared : links()) {
    if (shared->id.peer != machine && machine != self_) continue;
    const std::lock_guard input(shared->input_mutex);
    const std::lock_guard lock(shared->mutex);
    shared->link.reset();
  }
}

bool DataPath::start_link_generation(Turn& turn, MachineId peer, std::uint32_t link_generation) {
  const std::lock_guard lock(links_mutex_);  // a new link would make new promises
  bool promised = false;
  each_link(turn, peer, [&](Link& link) {
    link.withhold_promises(true);
    promised |= link.promised(turn.now_ = clock_.now());
  });
  if (promised) return false;
  peers_[peer].given_up = true;
  if (is_parted(peers_[peer].state)) return true;  // its links make no promise again
  each_link(turn, peer,
            [&](Link& link) { link.start_link_generation(link_generation, turn.now_); });
  peers_[peer].link_generation = link_generation;
  return true;
}

void DataPath::depend_on(Turn& turn, Rank origin, Rank target) {
  const LinkId id = link_between(origin, target);
  if (id.peer == self_ || open_link(turn, id) == nullptr) return;
  bool is_silent = peers_[id.peer].state != MachineState::kLive;
  with_link(turn, id, [&](Link& link) {
    is_silent |= link.stalled_since().has_value();
    link.check(turn.now_);
  });
  if (is_silent) control_.silent_machine_awaited(id.peer);
}

// Whether the peer is sure not to have given up on what it sent.
bool DataPath::may_act(const SharedLink& shared, Now now) const {
  return shared.link && shared.link->leased(now) &&
         shared.reclaimed_link_generation == shared.link->peer_link_generation();
}

bool DataPath::may_apply(const SharedLink& shared, Now now) const {
  return may_act(shared, now) && peers_[shared.id.peer].state == MachineState::kLive;
}

bool DataPath::leased(Turn& turn, Rank origin, Rank target) {
  if (is_local(origin)) return !expelled_;  // whose ranks have been told that their epochs are over
  SharedLink* shared = open_link(turn, link_from(origin));
  if (shared == nullptr) return false;
  start_writing(turn, shared->mutex);
  // A local rank may have run a later epoch since the clock was last read.
  if (may_act(*shared, turn.now_ = clock_.now())) return true;
  if (!shared->link) return false;
  shared->to_retry.insert(target);
  shared->link->probe(turn.now_);
  if (shared->link->frame_due()) mark(turn, *shared);
  return false;
}

Time DataPath::wanted_at(Turn& turn, Rank origin, Rank target, Time needed) {
  if (is_local(origin)) return needed;
  SharedLink* shared = open_link(turn, link_from(origin));
  if (shared == nullptr) return kLongAgo;
  start_writing(turn, shared->mutex);
  if (!shared->link) return kLongAgo;
  Link& link = *shared->link;
  // An echo that came with a new link generation vouches for no epoch of the old one.
  const Time echo =
      shared->reclaimed_link_generation == link.peer_link_generation() ? link.echo() : kLongAgo;
  if (echo < needed) {
    shared->to_retry.insert(target);
    link.ask_for_echo(needed);
    if (link.frame_due()) mark(turn, *shared);
  }
  return echo;
}

void DataPath::receive(Turn& turn, LinkId id, Bytes frames, std::optional<MachineId> relay) {
  SharedLink* shared = open_link(turn, id);
  if (shared == nullptr) return;
  const std::lock_guard input(shared->input_mutex);
  std::unique_lock state(shared->mutex);
  if (!shared->link) return;
  Link& link = *shared->link;
  link.received(frames, turn.now_ = clock_.now());
  note_arrival(*shared, frames.size(), relay, turn.now_);
  move_line_if_due(*shared, turn.now_);
  if (const std::uint32_t link_generation = link.peer_link_generation();
      link_generation != shared->reclaimed_link_generation) {
    // Before anything that was held is applied: the peer may have given up on it.
    state.unlock();
    const auto sent_here = [&](Rank rank) { return !is_local(rank) && link_from(rank) == id; };
    each_server(turn, [&](Server& server) { server.origins_lost(sent_here, Cause::kUnreachable); });
    state.lock();
    shared->reclaimed_link_generation = link_generation;
  }
  boost::container::small_vector<Rank, 8> to_retry;
  if (may_act(*shared, turn.now_)) {
    to_retry.assign(shared->to_retry.begin(), shared->to_retry.end());
    shared->to_retry.clear();
  }
  const bool waits_its_turn = shared->input_queued;
  state.unlock();
  for (const Rank rank : to_retry) with_server(turn, rank, [](Server& server) { server.retry(); });
  if (!waits_its_turn) apply_held(turn, *shared);
  state.lock();
  link.in.keep();
  if (link.frame_due() || shared->route.batch_kept) mark(turn, *shared);
}

void DataPath::receive_datagram(Turn& turn, LinkId id, Bytes frame) {
  if (id.peer >= peers_.size() || id.link_index >= most_links_per_peer_ || !are_whole_frames(frame))
    return;
  with_link(turn, id, [&](Link& link) {
    if (link.bypass.note_arrival(clock_.now().running)) link.answer();
  });
  receive(turn, id, frame);
}

void DataPath::apply_held(Turn& turn, SharedLink& shared) {
  const Time until = turn.now_.real + timing::kLongestInput;
  start_writing(turn, shared.mutex);
  const Source source = Source{shared.id.peer + 1} << 32 | shared.reclaimed_link_generation;
  const Server::Arrival arrival{shared.reclaimed_link_generation, ++shared.deliveries, source};
  while (may_apply(shared, turn.now_) && shared.link->in.holding()) {
    if (turn.now_.real >= until) {
      shared.input_queued = true;
      add_chore([this, &shared](Turn& later) {
        const std::lock_guard input(shared.input_mutex);
        start_writing(later, shared.mutex);
        shared.input_queued = false;
        apply_held(later, shared);
      });
      break;
    }
    const Bytes rest = apply(turn, shared, shared.link->in.front(), arrival);
    start_writing(turn, shared.mutex);
    shared.link->acted_on_all_but(rest);
    if (shared.link->in.holding()) turn.now_ = clock_.now();
  }
  if (shared.link && shared.link->frame_due()) mark(turn, shared);
  leave(turn);
}

// Returns the records that must wait for a new lease.
Bytes DataPath::apply(Turn& turn, SharedLink& shared, Bytes records, Server::Arrival arrival) {
  const LinkId id = shared.id;
  for (Bytes rest = records; const auto record = wire::take_record(rest); records = rest) {
    const wire::Header& header = record.header;
    if (shared.is_ignored) break;
    if (header.kind == Kind::kAmendment) {
      leave(turn);
      shared.is_ignored = !control_.take_amendment(id.peer, record.body);
      continue;
    }
    if (header.kind == Kind::kRelayed) {
      take_relayed(turn, shared, record);
      continue;
    }
    if (header.kind == Kind::kEnd) {
      if (const auto end = record.as<wire::End>()) take_end(turn, *end);
      continue;
    }
    if (header.kind == Kind::kVouch || header.kind == Kind::kRankNews) {
      control_.from_engine(id.peer, record);
      continue;
    }
    if (!directory_.is_on(header.source, id.peer)) continue;
    if (header.kind == Kind::kOriginState) {
      const auto state = record.as<wire::OriginState>();
      if (!state) continue;
      each_server(turn,
                  [&](Server& each) { each.origin_changed(header.source, state->condition); });
      if (state->condition == wire::Condition::kFailed) control_.final_records_came(header.source);
      continue;
    }
    if (!directory_.is_on(header.destination, self_)) continue;
    if (wire::is_request(header.kind)) {
      std::atomic<std::uint8_t>& link_index = link_index_of_[header.source];
      if (link_index.load(std::memory_order_relaxed) != id.link_index) link_index = id.link_index;
      if (LocalRank& target = local(header.destination); turn.target_ != &target) {
        enter(turn, target);
        start_writing(turn, shared.mutex);
        if (!may_apply(shared, turn.now_)) return records;
        stop_writing(turn);
      }
    }
    accept(turn, record, arrival);
  }
  return {};
}

}  // namespace tidelock::protocol
