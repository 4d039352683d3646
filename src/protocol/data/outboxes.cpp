// Whose records go next. A rank's records wait in its outbox while their link is congested, which
// bounds the engine's memory. The ranks that wait for one link stand in line, and take equal turns.
#include "protocol/data/local_rank.hpp"
#include "protocol/data/shared_link.hpp"

namespace tidelock::protocol {
namespace {

using wire::Kind;

// A link may always queue a little. It may queue more while that moves quickly, and while all links
// together stay within a budget.
constexpr std::size_t kSmallBacklog = 2 * Link::kAcknowledgeEvery;
constexpr std::size_t kLargeBacklog = 8 << 20;
constexpr std::size_t kLargeBacklogOfAnswers = 2 << 20;
constexpr std::size_t kBacklogBudget = 32 << 20;

constexpr std::size_t kAsideBudget = 8 << 20;
constexpr std::size_t kShare = 64 * 1024;  // for the rank at the head of a line

bool is_for_rank(Kind kind) { return kind == Kind::kMessage || wire::is_request(kind); }

}  // namespace

bool DataPath::drain(Turn& turn, Rank rank, Reach reach) {
  LocalRank& sender = local(rank);
  const std::lock_guard lock(sender.outbox_mutex);
  return drain_locked(turn, sender, reach, nullptr);
}

void DataPath::close_outbox(Turn& turn, Rank rank) {
  LocalRank& sender = local(rank);
  const std::lock_guard lock(sender.outbox_mutex);
  drain_locked(turn, sender, Reach::kEverything, nullptr);
  host_.outbox(rank).close();
}

bool DataPath::drain_locked(Turn& turn, LocalRank& sender, Reach reach,
                            const SharedLink* admitted_to) {
  if (!sender.aside.empty()) send_set_aside(turn, sender, reach, admitted_to);
  Outbox& outbox = host_.outbox(sender.rank);
  wire::Record record = outbox.refresh();
  if (!record) return false;
  turn.now_ = clock_.now();
  const std::uint64_t start = outbox.position();
  while (record) {
    record.header.source = sender.rank;
    if (SharedLink* shared = link_for(turn, sender, record.header)) {
      const bool admitted = std::exchange(admitted_to, nullptr) == shared;
      const bool waits =
          sender.aside.contains(shared->id) ||
          (!admitted && reach == Reach::kUntilCongested && must_wait(turn, *shared, sender.rank));
      if (waits && !set_aside(turn, *shared, sender, record)) break;
      record = waits ? outbox.pop(record) : send_share(turn, *shared, sender, record);
    } else if (pass(turn, record)) {
      record = outbox.pop(record);
    } else {
      outbox.condemn();
      break;
    }
  }
  leave(turn);
  outbox.release();
  return outbox.position() != start;
}

// Null unless the record is for a rank of another machine that has not failed.
DataPath::SharedLink* DataPath::link_for(Turn& turn, LocalRank& sender,
                                         const wire::Header& header) {
  const Rank to = header.destination;
  if (!is_rank(to) || !is_for_rank(header.kind) || is_local(to)) return nullptr;
  sender.touched[directory_.machine_of(to)] = true;
  return open_link(turn, link_between(sender.rank, to));
}

// Sends the records that come in a row for one rank, up to a share. Returns the next.
wire::Record DataPath::send_share(Turn& turn, SharedLink& shared, LocalRank& sender,
                                  wire::Record record) {
  Outbox& outbox = host_.outbox(sender.rank);
  const Rank destination = record.header.destination;
  start_writing(turn, shared.mutex);
  mark(turn, shared);
  std::size_t sent = 0;
  do {
    record.header.source = sender.rank;
    if (shared.link) std::ranges::copy(record.body, append_to(shared, record.header, turn.now_));
    sent += wire::record_bytes(record.header.body_bytes);
    record = outbox.pop(record);
  } while (sent < kShare && is_for_rank(record.header.kind) &&
           record.header.destination == destination);
  return record;
}

// An outbox is one queue, and a machine that is paused must not hold up what is for the others.
bool DataPath::set_aside(Turn& turn, SharedLink& shared, LocalRank& sender,
                         const wire::Record& record) {
  start_writing(turn, shared.mutex);
  if (!shared.stands_still || bytes_aside_ >= kAsideBudget) return false;
  const std::size_t bytes = wire::record_bytes(record.body.size());
  bytes_aside_ += bytes;
  std::byte* place = sender.aside[shared.id].emplace_back().extend(bytes);
  std::ranges::copy(record.body, wire::start_record(place, record.header));
  return true;
}

// They take the rank's turns in their links' lines.
void DataPath::send_set_aside(Turn& turn, LocalRank& sender, Reach reach,
                              const SharedLink*& admitted_to) {
  turn.now_ = clock_.now();
  for (auto place = sender.aside.begin(); place != sender.aside.end();) {
    auto& [id, records] = *place;
    SharedLink& shared = *slot(id).load();
    const bool admitted = admitted_to == &shared;
    if (admitted) admitted_to = nullptr;
    start_writing(turn, shared.mutex);
    for (std::size_t sent = 0; !records.empty(); records.pop_front()) {
      const bool may_go = reach == Reach::kEverything || (admitted && sent < kShare);
      if (!may_go && must_wait(turn, shared, sender.rank)) break;
      Bytes bytes = records.front().view();
      sent += bytes.size();
      bytes_aside_ -= bytes.size();
      const wire::Record record = wire::take_record(bytes);
      if (shared.link) std::ranges::copy(record.body, append_to(shared, record.header, turn.now_));
      mark(turn, shared);
    }
    place = records.empty() ? sender.aside.erase(place) : std::next(place);
  }
  stop_writing(turn);
}

// Acts on a record that takes no link. Returns false if no rank may send it.
bool DataPath::pass(Turn& turn, const wire::Record& record) {
  if (!is_rank(record.header.destination)) return false;
  if (!is_for_rank(record.header.kind)) {
    leave(turn);
    return control_.from_rank(turn, record);
  }
  if (is_local(record.header.destination) && !expelled_.load(std::memory_order_relaxed)) {
    accept(turn, record, {});
  }
  return true;
}

// Puts the sender in line, if it must wait.
bool DataPath::must_wait(Turn& turn, SharedLink& shared, Rank sender) {
  start_writing(turn, shared.mutex);
  if (shared.line.empty() && !is_congested(shared, turn.now_)) return false;
  if (std::ranges::find(shared.line, sender) == shared.line.end()) shared.line.push_back(sender);
  return true;
}

bool DataPath::is_congested(const SharedLink& shared, Now now) const {
  if (!shared.link) return false;
  // A link that may be broken must not hold up the rank's traffic to others.
  return is_backed_up(shared.link->out, kLargeBacklog, now) &&
         peers_[shared.id.peer].state == MachineState::kLive && !shared.link->is_stalled(now);
}

bool DataPath::is_backed_up(const Outbound& out, std::size_t most, Now now) const {
  if (out.backlog() < kSmallBacklog) return false;
  return out.backlog() >= most || over_budget_.load(std::memory_order_relaxed) ||
         now.running - out.waiting_since().value_or(now.running) >= timing::kLongestQueueing;
}

bool DataPath::has_room(Turn& turn, Rank origin, Rank target, std::uint64_t& place) {
  SharedLink* shared = is_local(origin) ? nullptr : slot(link_from(origin)).load();
  if (shared == nullptr) return true;
  start_writing(turn, shared->mutex);
  if (!shared->link) return true;
  const Outbound& out = shared->link->out;
  if (out.acknowledged_bytes() < place && is_backed_up(out, kLargeBacklogOfAnswers, turn.now_)) {
    shared->to_retry.insert(target);
    return false;
  }
  place = out.acknowledged_bytes() + out.backlog();
  return true;
}

// Answers alone can keep a link congested. The line then gets half of what the link carries.
void DataPath::move_line_if_due(SharedLink& shared, Now now) {
  if (shared.line.empty() || shared.line_queued) return;
  if (shared.link) {
    const std::uint64_t carried = shared.link->out.acknowledged_bytes();
    if (is_congested(shared, now) && carried - shared.line_paid_at < 4 * kShare) return;
    shared.line_paid_at = carried;
  }
  shared.line_queued = true;
  add_chore([this, &shared](Turn& turn) { move_line(turn, shared); });
}

void DataPath::move_line(Turn& turn, SharedLink& shared) {
  std::unique_lock state(shared.mutex);
  LocalRank& sender = local(shared.line.front());
  shared.line.pop_front();
  state.unlock();
  {
    const std::lock_guard lock(sender.outbox_mutex);
    drain_locked(turn, sender, Reach::kUntilCongested, &shared);
  }
  state.lock();
  shared.line_queued = false;
  move_line_if_due(shared, turn.now_);
}

// The rank publishes a Confirm and then looks for a warning; this does the opposite. So either the
// drain finds the Confirm, or the rank waits for the Revoked that says whether it did.
void DataPath::revoke(Turn& turn, const wire::Header& request, wire::EpochId epoch) {
  leave(turn);
  LocalRank& origin = local(request.destination);
  const std::lock_guard lock(origin.outbox_mutex);
  Outbox& outbox = host_.outbox(origin.rank);
  outbox.warn_of_revocation();
  drain_locked(turn, origin, Reach::kEverything, nullptr);
  tell(turn, origin.rank, wire::Revoked{epoch, outbox.position()});
  wire::put(send(turn, wire::header_for<wire::RevokeDone>(origin.rank, request.source)),
            wire::RevokeDone{epoch});
  stop_writing(turn);
}

void DataPath::tell_targets(Turn& turn, Rank rank, wire::Condition condition) {
  LocalRank& origin = local(rank);
  const std::lock_guard lock(origin.outbox_mutex);
  turn.now_ = clock_.now();
  drain_locked(turn, origin, Reach::kEverything, nullptr);
  // Its End thus follows its last records, and precedes each report of its death on any machine.
  if (condition == wire::Condition::kFailed) fence_off_rank(turn, rank);
  each_server(turn, [&](Server& server) { server.origin_changed(rank, condition); });
  for (MachineId machine = 0; machine < peers_.size(); ++machine) {
    if (origin.touched[machine]) tell_machine(turn, origin, machine, condition);
  }
}

void DataPath::tell_machine(Turn& turn, const LocalRank& origin, MachineId machine,
                            wire::Condition condition) {
  const LinkId id{machine, origin.link_index};
  wire::put(append(turn, id, wire::header_for<wire::OriginState>(origin.rank, 0)),
            wire::OriginState{condition});
  with_link(turn, id, [&](Link& link) { link.probe_at_once(turn.now_); });
}

void DataPath::ensure_final_records(Turn& turn, Rank rank, MachineId machine) {
  LocalRank& origin = local(rank);
  const std::lock_guard lock(origin.outbox_mutex);
  turn.now_ = clock_.now();
  if (!origin.touched[machine]) tell_machine(turn, origin, machine, wire::Condition::kFailed);
}

std::vector<MachineId> DataPath::still_owed(Rank rank, Time by) {
  std::vector<MachineId> owed;
  LocalRank& origin = local(rank);
  const std::lock_guard lock(origin.outbox_mutex);
  for (MachineId machine = 0; machine < peers_.size(); ++machine) {
    SharedLink* shared =
        origin.touched[machine] ? slot({machine, origin.link_index}).load() : nullptr;
    if (shared == nullptr) continue;
    const std::lock_guard state(shared->mutex);
    const auto waiting = shared->link ? shared->link->out.waiting_since() : std::nullopt;
    if (waiting && *waiting <= by) owed.push_back(machine);
  }
  return owed;
}

void DataPath::tick(Turn& turn) {
  // What a rank has not hurried leaves all the same.
  for (const auto& each : locals_) drain(turn, each->rank, Reach::kUntilCongested);
  turn.now_ = clock_.now();
  crowd_.tick(turn.now_.running);
  std::size_t backlog = 0;
  for (SharedLink* each : links()) {
    SharedLink& shared = *each;
    const std::lock_guard lock(shared.mutex);
    move_line_if_due(shared, turn.now_);
    if (!shared.link) continue;
    shared.link->tick(turn.now_);
    shared.route.batch_under_way = false;  // in case no answer comes
    backlog += shared.link->out.backlog();
    const std::uint64_t acknowledged = shared.link->out.acknowledged_bytes();
    shared.stands_still =
        std::exchange(shared.acknowledged_at_tick, acknowledged) == acknowledged &&
        shared.link->out.backlog() >= kSmallBacklog;
    const bool overdue =
        shared.link->out.release_overdue(turn.now_.running - timing::kDatagramOverdue);
    if (reroute(shared, turn.now_) || overdue || shared.link->frame_due() ||
        shared.route.batch_kept) {
      mark(turn, shared);
    }
  }
  over_budget_ = backlog >= kBacklogBudget;
  if (!expelled_) each_server(turn, [](Server& server) { server.tick(); });
  tick_checkpoint_stores();
}

}  // namespace tidelock::protocol
