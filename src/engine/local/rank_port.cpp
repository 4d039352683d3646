#include "engine/local/rank_port.hpp"

#include "base/clock.hpp"

namespace tidelock::engine {
namespace {

constexpr std::size_t kBacklogPiece = 64 * 1024;
constexpr std::uint64_t kStride = 32 * 1024;  // a rank hears this often how far a long batch is

}  // namespace

RankPort::RankPort(Rank rank, Mapping mailbox)
    : rank_(rank),
      mapping_(std::move(mailbox)),
      mailbox_(mapping_.as<wire::Mailbox>()),
      outbox_(&mailbox_->outbox),
      inbox_(&mailbox_->inbox) {}

// Takes the published records, unless the rank is running them itself. It runs only what follows
// records that were read, so any that it has run are skipped only when none is pending here.
void RankPort::claim() {
  std::atomic<std::uint64_t>& turn = mailbox_->journal.turn;
  std::uint64_t from = turn.load();
  std::uint64_t end = 0;
  do {
    end = mailbox_->outbox.published.load();
    if (from % wire::Journal::kStates != wire::Journal::kIdle || from == end) return;
  } while (!turn.compare_exchange_strong(from, end));
  outbox_.seek(outbox_.empty() ? from : outbox_.position(), end);
}

bool RankPort::drain(protocol::Machine& machine, Reach reach) {
  if (closed_) return false;
  urgent_seen_ = mailbox_->urgent.load();
  claim();
  if (outbox_.empty()) return false;
  machine.set_clock(read_clock());
  const std::uint64_t start = outbox_.position();
  std::uint64_t released = start;
  while (!outbox_.empty()) {
    const auto record = outbox_.front();
    if (record && reach == Reach::kUntilCongested && machine.congested(record.header.destination)) {
      break;
    }
    if (!record || !machine.from_rank(rank_, record)) {
      condemn();
      return true;
    }
    outbox_.pop(record);
    if (outbox_.position() - released >= kStride) {
      outbox_.release();
      released = outbox_.position();
    }
  }
  if (outbox_.position() == start) return false;
  outbox_.release();
  mailbox_->wake(wire::Mailbox::kForSpace);
  return true;
}

// The rank publishes a Confirm and then reads `revocations`; this does the opposite. So either the
// drain finds the Confirm, or the rank waits for the Revoked that says whether it did.
std::uint64_t RankPort::cut(protocol::Machine& machine) {
  mailbox_->revocations.fetch_add(1);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  drain(machine, Reach::kEverything);
  return outbox_.position();
}

std::optional<std::uint64_t> RankPort::interrupted_turn() const {
  const std::uint64_t turn = mailbox_->journal.turn.load();
  if (closed_ || turn % wire::Journal::kStates == wire::Journal::kIdle) return std::nullopt;
  return turn;
}

void RankPort::finish_epoch(protocol::Machine& machine, std::uint64_t turn) {
  wire::Journal& journal = mailbox_->journal;
  const std::uint64_t state = turn % wire::Journal::kStates;
  const std::uint64_t end = mailbox_->outbox.published.load();
  outbox_.seek(turn - state, end);
  const auto lock = mailbox_->outbox.record_at(journal.lock.load(), end);
  auto request = lock.as<wire::Lock>();
  if (!request) return condemn();
  // The rank had the target to itself. A shared grant would let waiters in before its logged
  // result.
  request->mode = wire::Mode::kExclusive;
  const wire::Header header = wire::header_for<wire::Lock>(rank_, lock.header.destination);
  if (!machine.from_rank(rank_, {header, wire::bytes_of(*request)})) return condemn();
  if (state == wire::Journal::kStaged) {
    const auto operation = outbox_.front();
    if (!operation || !pass_staged(machine, operation)) return condemn();
    outbox_.pop(operation);
  }
  journal.turn.store(end);
  drain(machine, Reach::kEverything);
}

// Turns an operation that may be half applied into a put of its logged result.
bool RankPort::pass_staged(protocol::Machine& machine, const wire::Record& operation) {
  Bytes body = operation.body;
  auto head = wire::take<wire::Operation>(body);
  const std::uint64_t bytes = mailbox_->journal.staged_bytes.load();
  if (!head || head->runs * sizeof(Run) > body.size() || bytes > wire::kFragmentBytes) return false;
  head->action = wire::Action::kPut;
  Buffer put;
  for (const Bytes part : {wire::bytes_of(*head), body.first(head->runs * sizeof(Run)),
                           Bytes(mailbox_->journal.staged, bytes)}) {
    std::ranges::copy(part, put.extend(part.size()));
  }
  wire::Header header = operation.header;
  header.body_bytes = static_cast<std::uint32_t>(put.size());
  return put.size() <= wire::kMaxBodyBytes && machine.from_rank(rank_, {header, put.view()});
}

void RankPort::condemn() {
  corrupted_ = true;
  close();
}

std::byte* RankPort::deliver(std::size_t bytes) {
  if (closed_) {
    backlog_.clear();
  } else if (backlog_.empty()) {
    if (inbox_.position() - published_ >= kStride) show_inbox();
    if (std::byte* place = inbox_.reserve(bytes)) return place;
    mailbox_->backlog.store(1);
  }
  if (backlog_.empty() || backlog_.back().size() + bytes > kBacklogPiece) backlog_.emplace_back();
  return backlog_.back().extend(bytes);
}

bool RankPort::can_publish() {
  if (closed_ || backlog_.empty()) return false;
  Bytes rest = backlog_.front().view().subspan(backlog_moved_);
  return inbox_.has_room(wire::record_bytes(wire::take_record(rest).body.size()));
}

void RankPort::move_backlog() {
  while (can_publish()) {
    const Bytes waiting = backlog_.front().view().subspan(backlog_moved_);
    Bytes rest = waiting;
    wire::take_record(rest);
    const std::size_t bytes = waiting.size() - rest.size();
    std::memcpy(inbox_.reserve(bytes), waiting.data(), bytes);
    backlog_moved_ += bytes;
    if (!rest.empty()) continue;
    backlog_.pop_front();
    backlog_moved_ = 0;
    if (backlog_.empty()) mailbox_->backlog.store(0);
  }
}

bool RankPort::publish() {
  if (closed_) return false;
  move_backlog();
  show_inbox();
  return !backlog_.empty();
}

void RankPort::show_inbox() {
  if (std::exchange(published_, inbox_.position()) == inbox_.position()) return;
  inbox_.publish();
  mailbox_->wake(wire::Mailbox::kForInput);
}

void RankPort::close() {
  closed_ = true;
  backlog_.clear();
}

}  // namespace tidelock::engine
