#include "protocol/data/link_input.hpp"

#include <boost/container/small_vector.hpp>

#include "base/point.hpp"
#include "data/squeeze.hpp"

namespace tidelock::protocol::data {
namespace {

constexpr unsigned kRecordsPerLook = 64;  // at the clock

// Nonsense becomes an empty record, which a target drops like any that it cannot read.
void restore(wire::Record& record, ReceivedSeries& series, Buffer& plain) {
  point("operation_restored");
  const bool is_sound = record.header.kind == wire::Kind::kSeriesOperation
                            ? series.decode(record.body, plain)
                            : unsqueeze(record.body, wire::kMaxBodyBytes, plain);
  if (!is_sound) plain.clear();
  record.header.kind = wire::Kind::kOperation;
  record.header.body_bytes = static_cast<std::uint32_t>(plain.size());
  record.body = plain.view();
}

}  // namespace

void LinkInput::receive(Turn& turn, LinkId id, Bytes frames, std::optional<MachineId> relay) {
  SharedLink* shared = links_.open(id);
  if (shared == nullptr) return;
  const std::lock_guard input(shared->input_mutex);
  std::unique_lock state(shared->mutex);
  if (!shared->link) return;
  Link& link = *shared->link;
  turn.now = context_.clock.now();
  links_.carry_deaths(turn, *shared);
  link.received(frames, turn.now);
  if (!shared->is_ignored) {
    context_.peers[id.peer].echo.note(link.echo_for_all(), link.peer_link_generation());
  }
  relays_.note_arrival(*shared, frames.size(), relay, turn.now);
  outboxes_.move_line_if_due(*shared, turn);
  if (const std::uint32_t link_generation = link.peer_link_generation();
      link_generation != shared->reclaimed_link_generation) {
    // Before anything that was held is applied: the peer may have given up on it.
    state.unlock();
    const auto sent_here = [&](Rank rank) {
      return !context_.is_local(rank) && links_.from(rank) == id;
    };
    ranks_.each_server(
        turn, [&](Server& server) { server.origins_lost(sent_here, Cause::kUnreachable); });
    state.lock();
    shared->reclaimed_link_generation = link_generation;
  }
  boost::container::small_vector<Rank, 8> to_retry;
  if (Leases::may_act(*shared, turn.now)) {
    to_retry.assign(shared->to_retry.begin(), shared->to_retry.end());
    shared->to_retry.clear();
  }
  const bool waits_its_turn = shared->input_queued;
  state.unlock();
  for (const Rank rank : to_retry)
    ranks_.with_server(turn, rank, [](Server& server) { server.retry(); });
  if (!waits_its_turn) apply_held(turn, *shared);
  state.lock();
  link.in.keep();
  if (link.frame_due() || shared->route.batch_kept) shared->mark(turn);
}

void LinkInput::receive_datagram(Turn& turn, LinkId id, Bytes frame) {
  if (links_.is_possible(id) && Repeater::is_piece(frame)) return receive_piece(turn, id, frame);
  if (!links_.is_possible(id) || !are_whole_frames(frame)) return;
  links_.with_link(turn, id, [&](Link& link) {
    if (link.bypass.note_arrival(context_.clock.now().running)) link.answer();
  });
  receive(turn, id, frame);
}

void LinkInput::receive_piece(Turn& turn, LinkId id, Bytes piece) {
  while (true) {
    Buffer frame;
    links_.with_link(turn, id, [&](Link& link) {
      link.repeater.receive(std::exchange(piece, {}), link.in.taken());
      frame = link.repeater.take_frame(link.in.taken());
    });
    if (frame.empty() || !are_whole_frames(frame.view())) return;
    receive(turn, id, frame.view());
  }
}

void LinkInput::apply_held(Turn& turn, SharedLink& shared) {
  const Time until = turn.now.real + timing::kLongestInput + turn.beat;
  turn.start_writing(shared.mutex);
  const Source source = Source{shared.id.peer + 1} << 32 | shared.reclaimed_link_generation;
  const Server::Arrival arrival{shared.reclaimed_link_generation, ++shared.deliveries, source};
  while (leases_.may_apply(shared, turn.now) && shared.link->in.holding()) {
    if (turn.now.real >= until) {
      shared.input_queued = true;
      chores_.add([this, &shared](Turn& later) {
        const std::lock_guard input(shared.input_mutex);
        later.start_writing(shared.mutex);
        shared.input_queued = false;
        apply_held(later, shared);
      });
      break;
    }
    const Bytes rest = apply(turn, shared, shared.link->in.front(), arrival);
    turn.start_writing(shared.mutex);
    shared.link->acted_on_all_but(rest);
    if (shared.link->in.holding()) turn.now = context_.clock.now();
  }
  if (shared.link && shared.link->frame_due()) shared.mark(turn);
  ranks_.leave(turn);
}

// Returns the records that must wait for a new lease, or for the link's next turn.
Bytes LinkInput::apply(Turn& turn, SharedLink& shared, Bytes records, Server::Arrival arrival) {
  const Directory& directory = context_.directory;
  const Time until = turn.now.real + timing::kTick;
  unsigned taken = 0;
  for (Bytes rest = records; auto record = wire::take_record(rest); records = rest) {
    if (++taken % kRecordsPerLook == 0 && context_.clock.now().real >= until) return records;
    const wire::Header& header = record.header;
    if (shared.is_ignored) break;
    if (header.kind == wire::Kind::kSqueezedOperation ||
        header.kind == wire::Kind::kSeriesOperation)
      restore(record, shared.received, turn.recoded);
    if (const auto* handle = handlers_.for_engine.find(header.kind)) {
      (*handle)(turn, shared, record);
      continue;
    }
    if (!directory.is_on(header.source, shared.id.peer) ||
        !directory.is_on(header.destination, context_.self)) {
      continue;
    }
    if (wire::is_request(header.kind)) {
      links_.note_index(header.source, shared.id.link_index);
      if (LocalRank& target = ranks_.at(header.destination); turn.target != &target) {
        ranks_.enter(turn, target);
        turn.start_writing(shared.mutex);
        if (!leases_.may_apply(shared, turn.now)) return records;
        turn.stop_writing();
      }
    }
    for (std::size_t more = router_.accept(turn, record, arrival, rest); more > 0; --more) {
      wire::take_record(rest);
    }
  }
  return {};
}

}  // namespace tidelock::protocol::data
