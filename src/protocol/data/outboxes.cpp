#include "protocol/data/outboxes.hpp"

#include "base/point.hpp"
#include "data/squeeze.hpp"

namespace tidelock::protocol::data {
namespace {

using wire::Kind;

constexpr std::size_t kAsideBudget = 8 << 20;
constexpr std::size_t kShare = 64 * 1024;  // for the rank at the head of a line

// The destination's engine answers these in its place.
bool is_question(Kind kind) { return kind == Kind::kWithdrawOffer || kind == Kind::kAskResult; }

bool is_for_rank(Kind kind) {
  return wire::is_message(kind) || wire::is_request(kind) || is_question(kind) ||
         kind == Kind::kCanvass || kind == Kind::kCanvassAnswer;
}

// The record as it is to cross an open link.
wire::Record recoded(wire::Record record, SharedLink& shared, Turn& turn) {
  const std::size_t bytes = record.body.size();
  Squeezer& squeezer = shared.link->squeezer;
  if (record.header.kind == Kind::kSync) shared.sent.note_sync(record.header);
  if (record.header.kind != Kind::kOperation || bytes < SentSeries::kLeastBytes ||
      !squeezer.is_path_slow(bytes)) {
    return record;
  }
  Buffer& code = turn.recoded;
  const auto coded_as = [&](Kind kind) {
    record.header.kind = kind;
    record.header.body_bytes = static_cast<std::uint32_t>(code.size());
    record.body = code.view();
    return record;
  };
  // The code in space goes first, since it reads no cold memory.
  const bool is_tried = squeezer.should_try(bytes);
  const bool shrinks = is_tried && squeeze(record.body, code);
  const bool is_in_series =
      (!shrinks || 2 * code.size() > bytes) &&
      shared.sent.encode(record, squeezer, !shared.link->peer_is_full(), turn.now.running, code);
  if (is_tried) squeezer.note_try(bytes, shrinks && !is_in_series ? code.size() : bytes);
  if (is_in_series) return coded_as(Kind::kSeriesOperation);
  if (shrinks) return coded_as(Kind::kSqueezedOperation);
  if (is_tried) point("operation_left_plain");
  return record;
}

}  // namespace

bool Outboxes::drain(Turn& turn, Rank rank, Reach reach) {
  LocalRank& sender = ranks_.at(rank);
  const std::lock_guard lock(sender.outbox_mutex);
  return drain_locked(turn, sender, reach);
}

void Outboxes::close(Turn& turn, Rank rank) {
  LocalRank& sender = ranks_.at(rank);
  const std::lock_guard lock(sender.outbox_mutex);
  drain_locked(turn, sender, Reach::kEverything);
  context_.host.outbox(rank).close();
  sender.results.fall_silent();
}

bool Outboxes::drain_locked(Turn& turn, LocalRank& sender, Reach reach,
                            const SharedLink* admitted_to) {
  if (!sender.aside.empty()) send_set_aside(turn, sender, reach, admitted_to);
  Outbox& outbox = context_.host.outbox(sender.rank);
  wire::Record record = outbox.refresh();
  if (!record) return false;
  ends_.look_for_deaths();  // of which the sender may have known
  turn.now = context_.clock.now();
  const std::uint64_t start = outbox.position();
  while (record) {
    record.header.source = sender.rank;
    if (SharedLink* shared = link_for(sender, record.header)) {
      const bool admitted = std::exchange(admitted_to, nullptr) == shared;
      const bool waits = sender.aside.contains(shared->id) ||
                         (!admitted && reach == Reach::kUntilCongested &&
                          must_wait(turn, *shared, sender.rank, is_bulk(record.header)));
      if (waits && !set_aside(turn, *shared, sender, record)) break;
      record = waits ? outbox.pop(record) : send_share(turn, *shared, sender, record);
    } else if (is_local_operation(record.header)) {
      std::size_t more = router_.accept(turn, record, {}, outbox.following(record));
      for (record = outbox.pop(record); record && more > 0; --more) record = outbox.pop(record);
    } else if (pass(turn, record)) {
      record = outbox.pop(record);
    } else {
      outbox.condemn();
      break;
    }
  }
  ranks_.leave(turn);
  outbox.release();
  return outbox.position() != start;
}

// Null unless the record is for a rank of another machine that has not failed.
SharedLink* Outboxes::link_for(LocalRank& sender, const wire::Header& header) {
  const Rank to = header.destination;
  if (!ends_.is_rank(to) || !is_for_rank(header.kind) || context_.is_local(to)) return nullptr;
  const LinkId id = links_.between(sender.rank, to);
  if (id.peer != kNowhere) sender.touch(id.peer);
  return links_.open(id);
}

// Sends the records that come in a row for one rank, up to a share. Returns the next.
wire::Record Outboxes::send_share(Turn& turn, SharedLink& shared, LocalRank& sender,
                                  wire::Record record) {
  Outbox& outbox = context_.host.outbox(sender.rank);
  const Rank destination = record.header.destination;
  turn.start_writing(shared.mutex);
  shared.mark(turn);
  // An epoch that arrives in pieces needs a release, and keeps its target's gate shut until then.
  if (shared.link && record.header.kind == Kind::kLock) shared.link->make_room(kShare, turn.now);
  std::size_t sent = 0;
  do {
    record.header.source = sender.rank;
    if (shared.link) {
      const wire::Record coded = recoded(record, shared, turn);
      std::ranges::copy(coded.body, links_.append_to(shared, coded.header, turn.now));
      backlogs_.note_sent(shared, record.header, sender.sent_bulk_at, turn);
    }
    sent += wire::record_bytes(record.header.body_bytes);
    turn.follows_copies = wire::is_about_early_copies(record.header.kind);
    record = outbox.pop(record);
  } while (sent < kShare && is_for_rank(record.header.kind) &&
           record.header.destination == destination);
  return record;
}

// An outbox is one queue, and a machine that is paused must not hold up what is for the others.
bool Outboxes::set_aside(Turn& turn, SharedLink& shared, LocalRank& sender,
                         const wire::Record& record) {
  turn.start_writing(shared.mutex);
  if (!shared.stands_still || bytes_aside_ >= kAsideBudget) return false;
  const std::size_t bytes = wire::record_bytes(record.body.size());
  bytes_aside_ += bytes;
  std::byte* place = sender.aside[shared.id].emplace_back().extend(bytes);
  std::ranges::copy(record.body, wire::start_record(place, record.header));
  return true;
}

// They take the rank's turns in their links' lines.
void Outboxes::send_set_aside(Turn& turn, LocalRank& sender, Reach reach,
                              const SharedLink*& admitted_to) {
  turn.now = context_.clock.now();
  for (auto place = sender.aside.begin(); place != sender.aside.end();) {
    auto& [id, records] = *place;
    SharedLink& shared = *links_.find(id);
    const bool admitted = admitted_to == &shared;
    if (admitted) admitted_to = nullptr;
    turn.start_writing(shared.mutex);
    for (std::size_t sent = 0; !records.empty(); records.pop_front()) {
      const bool may_go = reach == Reach::kEverything || (admitted && sent < kShare);
      if (!may_go && must_wait(turn, shared, sender.rank, true)) break;
      Bytes bytes = records.front().view();
      sent += bytes.size();
      bytes_aside_ -= bytes.size();
      const wire::Record record = wire::take_record(bytes);
      if (shared.link)
        std::ranges::copy(record.body, links_.append_to(shared, record.header, turn.now));
      shared.mark(turn);
    }
    place = records.empty() ? sender.aside.erase(place) : std::next(place);
  }
  turn.stop_writing();
}

bool Outboxes::is_local_operation(const wire::Header& header) const {
  return header.kind == Kind::kOperation && ends_.is_rank(header.destination) &&
         context_.is_local(header.destination) &&
         !context_.expelled.load(std::memory_order_relaxed);
}

// Acts on a record that takes no link. Returns false if no rank may send it.
bool Outboxes::pass(Turn& turn, const wire::Record& record) {
  if (!ends_.is_rank(record.header.destination)) return context_.control.to_mirror(turn, record);
  turn.follows_copies = record.header.kind == Kind::kTakenMessage;
  if (turn.follows_copies) return true;
  if (!is_for_rank(record.header.kind)) {
    ranks_.leave(turn);
    return context_.control.from_rank(turn, record);
  }
  if (context_.is_local(record.header.destination) &&
      !context_.expelled.load(std::memory_order_relaxed)) {
    if (is_question(record.header.kind)) {
      // It waits for the turn's end, since its handler locks another outbox.
      std::ranges::copy(record.body, router_.send(turn, record.header));
    } else {
      router_.accept(turn, record, {});
    }
  }
  return true;
}

// Puts the sender in line, if it must wait.
bool Outboxes::must_wait(Turn& turn, SharedLink& shared, Rank sender, bool has_bulk) {
  turn.start_writing(shared.mutex);
  if (!shared.link) return false;  // a closed link has no ticks, so its line would never move
  const bool is_held = has_bulk && backlogs_.holds_bulk_back(shared, turn);
  if (is_held) point("bulk_held_back");
  const bool has_turn =
      !is_held && (shared.line.empty() || (!has_bulk && backlogs_.favours_short_epochs(turn)));
  if (has_turn && !backlogs_.is_congested(shared, turn)) return false;
  if (std::ranges::find(shared.line, sender) == shared.line.end()) shared.line.push(sender);
  return true;
}

// Answers alone can keep a link congested. The line then gets half of what the link carries.
void Outboxes::move_line_if_due(SharedLink& shared, const Turn& turn) {
  if (shared.link) shared.bulk_window.note_round_trip(shared.link->round_trip());
  if (shared.line.empty() || shared.line_queued) return;
  if (shared.link) {
    const std::uint64_t carried = shared.link->out.acknowledged_bytes();
    if (backlogs_.favours_short_epochs(turn)) shared.bulk_window.follow(carried);
    const bool is_full =
        backlogs_.is_congested(shared, turn) || backlogs_.holds_bulk_back(shared, turn);
    if (is_full && carried - shared.line_paid_at < 4 * kShare) return;
    shared.line_paid_at = carried;
  }
  shared.line_queued = true;
  chores_.add([this, &shared](Turn& later) { move_line(later, shared); });
}

void Outboxes::move_line(Turn& turn, SharedLink& shared) {
  std::unique_lock state(shared.mutex);
  LocalRank& sender = ranks_.at(shared.line.front());
  shared.line.pop_front();
  state.unlock();
  {
    const std::lock_guard lock(sender.outbox_mutex);
    drain_locked(turn, sender, Reach::kUntilCongested, &shared);
  }
  state.lock();
  shared.line_queued = false;
  move_line_if_due(shared, turn);
}

}  // namespace tidelock::protocol::data
