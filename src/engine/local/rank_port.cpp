#include "engine/local/rank_port.hpp"

#include "base/clock.hpp"

namespace tidelock::engine {
namespace {

constexpr std::size_t kBacklogPiece = 64 * 1024;
constexpr std::uint64_t kReleaseEvery = 32 * 1024;

}  // namespace

RankPort::RankPort(Rank rank, Mapping mailbox)
    : rank_(rank),
      mapping_(std::move(mailbox)),
      mailbox_(mapping_.as<wire::Mailbox>()),
      outbox_(&mailbox_->outbox),
      inbox_(&mailbox_->inbox) {}

bool RankPort::drain(protocol::Machine& machine, Reach reach) {
  if (closed_) return false;
  urgent_seen_ = mailbox_->urgent.load();
  if (!outbox_.refresh()) return false;
  machine.set_clock(read_clock());
  const std::uint64_t start = outbox_.position();
  std::uint64_t released = start;
  while (!outbox_.empty()) {
    const auto record = outbox_.front();
    if (record && reach == Reach::kUntilCongested &&
        machine.congested(record->header.destination)) {
      break;
    }
    if (!record || !machine.from_rank(rank_, *record)) {
      corrupted_ = true;
      close();
      return true;
    }
    outbox_.pop(*record);
    if (outbox_.position() - released >= kReleaseEvery) {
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

std::byte* RankPort::deliver(std::size_t bytes) {
  if (closed_) {
    backlog_.clear();
  } else if (backlog_.empty()) {
    if (std::byte* place = inbox_.reserve(bytes)) return place;
    mailbox_->backlog.store(1);
  }
  if (backlog_.empty() || backlog_.back().size() + bytes > kBacklogPiece) backlog_.emplace_back();
  return backlog_.back().extend(bytes);
}

bool RankPort::can_publish() {
  if (closed_ || backlog_.empty()) return false;
  Bytes rest = backlog_.front().view().subspan(backlog_moved_);
  return inbox_.has_room(wire::record_bytes(wire::take_record(rest).value().body.size()));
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
  if (std::exchange(published_, inbox_.position()) != inbox_.position()) {
    inbox_.publish();
    mailbox_->wake(wire::Mailbox::kForInput);
  }
  return !backlog_.empty();
}

void RankPort::close() {
  closed_ = true;
  backlog_.clear();
}

}  // namespace tidelock::engine
