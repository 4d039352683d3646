#include "engine/local/rank_port.hpp"

#include "engine/local/thread_state.hpp"
#include "wire/rma.hpp"

namespace tidelock::engine {
namespace {

constexpr std::size_t kBacklogPiece = 64 * 1024;
constexpr std::uint64_t kStride = 32 * 1024;  // a rank hears this often how far a long batch is

bool has_unread(const wire::LocalRing& ring) {
  const std::uint32_t taken = ring.taken.load();
  return ring.cells[taken % ring.cells.size()].number == taken + 1;
}

}  // namespace

RankPort::RankPort(Rank rank, Mapping mailbox, std::uint64_t offset)
    : rank_(rank),
      offset_(offset),
      mapping_(std::move(mailbox)),
      mailbox_(mapping_.as<wire::Mailbox>()),
      outbox_(&mailbox_->outbox),
      inbox_(&mailbox_->inbox) {}

std::span<const wire::LocalRing> RankPort::local_rings() const {
  const std::size_t claimed = closed_ ? 0 : mailbox_->local_rings_claimed.load();
  return std::span(mailbox_->local_rings).first(std::min(claimed, wire::Mailbox::kLocalRings));
}

void RankPort::add_unread_senders(std::set<Rank>& senders) const {
  for (const wire::LocalRing& ring : local_rings()) {
    if (has_unread(ring)) senders.insert(ring.sender - 1);
  }
}

bool RankPort::awaits_input() const {
  if (!is_waiting() || delegations().need_owner()) return false;
  if (asked_.load(std::memory_order_relaxed)) return true;
  return !closed_ && mailbox_->awaits_input != 0 &&
         mailbox_->inbox.consumed == mailbox_->inbox.published &&
         std::ranges::none_of(local_rings(), has_unread);
}

bool RankPort::take_call() {
  const std::uint64_t calls = mailbox_->urgent.load();
  return calls != urgent_seen_ && calls != urgent_seen_.exchange(calls);
}

wire::Record RankPort::front() {
  if (outbox_.empty()) return {};
  const wire::Record record = outbox_.front();
  if (!record) condemn();
  return record;
}

wire::Record RankPort::refresh() {
  if (closed_ || !outbox_.refresh()) return {};
  outbox_.begin_reading();
  if (outbox_.empty()) release();
  return front();
}

wire::Record RankPort::pop(const wire::Record& read) {
  outbox_.pop(read);
  asked_.store(read.header.kind == wire::Kind::kSync, std::memory_order_relaxed);
  if (outbox_.position() - released_ >= kStride) {
    outbox_.release();
    released_ = outbox_.position();
  }
  return front();
}

void RankPort::release() {
  outbox_.release();
  outbox_.end_reading();
  released_ = outbox_.position();
  mailbox_->wake(wire::Mailbox::kForSpace);
}

void RankPort::warn_of_revocation() {
  mailbox_->revocations.fetch_add(1);
  std::atomic_thread_fence(std::memory_order_seq_cst);
}

bool RankPort::bar_from_matching(std::uint64_t offer) {
  if (closed_) return true;
  wire::WithdrawalList& list = mailbox_->withdrawals;
  has_unlisted_ = true;  // before the rank can ask for it
  list.begun.fetch_add(1);
  const bool is_barred = list.matching.load() != offer;
  unlisted_.push_back(is_barred ? offer : wire::WithdrawalList::kNoOffer);
  list_withdrawals();
  return is_barred;
}

void RankPort::list_withdrawals() {
  wire::WithdrawalList& list = mailbox_->withdrawals;
  std::uint64_t listed = list.listed.load();
  while (!unlisted_.empty() && listed - list.read.load() < list.offers.size()) {
    list.offers[listed++ % list.offers.size()] = unlisted_.front();
    unlisted_.pop_front();
  }
  list.listed.store(listed);
  has_unlisted_ = !unlisted_.empty();
  mailbox_->wake(wire::Mailbox::kForSpace);
}

bool RankPort::confirm_death() {
  if (!is_exiting_ && pid != 0 && is_exiting(pid)) is_exiting_ = true;
  return is_exiting_;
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

void RankPort::move_backlog() {
  while (!backlog_.empty()) {
    const Bytes waiting = backlog_.front().view().subspan(backlog_moved_);
    Bytes rest = waiting;
    wire::take_record(rest);
    const std::size_t bytes = waiting.size() - rest.size();
    std::byte* place = inbox_.reserve(bytes);
    if (place == nullptr) return;
    std::memcpy(place, waiting.data(), bytes);
    backlog_moved_ += bytes;
    if (!rest.empty()) continue;
    backlog_.pop_front();
    backlog_moved_ = 0;
    if (backlog_.empty()) mailbox_->backlog.store(0);
  }
}

void RankPort::publish() {
  if (closed_) return backlog_.clear();
  if (!unlisted_.empty()) list_withdrawals();
  move_backlog();
  show_inbox();
}

void RankPort::show_inbox() {
  const std::uint64_t shown = std::exchange(published_, inbox_.position());
  if (shown == published_) return;
  inbox_.publish();
  asked_.store(false, std::memory_order_relaxed);
  mailed_.store(true, std::memory_order_relaxed);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (awaits_origins() && mailbox_->waiters.load() <= 1 && has_only_answers(shown)) {
    mailbox_->origins.inbox_end = published_;
    return follow_origins();
  }
  mailbox_->wake_unfenced(wire::Mailbox::kForInput);
}

// Of what has been shown, from that position on.
bool RankPort::has_only_answers(std::uint64_t position) const {
  for (; position < published_; position += wire::record_bytes(sizeof(wire::Ack))) {
    if (mailbox_->inbox.record_at(position, published_).header.kind != wire::Kind::kAck)
      return false;
  }
  return !has_backlog();
}

void RankPort::written(ContextId window, wire::OriginBits origins) {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  mailbox_->written(window);
  if (mailbox_->origins.note_writes(origins)) follow_origins();
}

bool RankPort::is_in_rounds() const {
  const wire::WorkerState* worker = worker_.load();
  return worker != nullptr && worker->runs_rounds.load();
}

// A worker that runs rounds looks for itself, also after its last one.
void RankPort::follow_origins() {
  if (!is_in_rounds()) wake_if_due();
}

bool RankPort::wake_if_due() {
  if (closed_ || !mailbox_->origins.is_met() || mailbox_->asleep.load() == 0) return false;
  mailbox_->wake(wire::Mailbox::kForInput);
  return true;
}

}  // namespace tidelock::engine
