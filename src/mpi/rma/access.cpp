#include "mpi/rma/access.hpp"

#include <mpi-ext.h>

#include "mpi/port/news.hpp"

namespace tidelock::mpi::rma {
namespace {

using wire::Purpose;
using wire::Ticket;

// After the grant nothing is parked, so credit only bounds what engines buffer.
constexpr Ticket kCredit = 2 << 20;
constexpr Ticket kSyncEvery = 512 * 1024;
constexpr Ticket kSyncBytes = wire::record_bytes(sizeof(wire::Sync));
constexpr Time kNudgeEvery = 500ms;

// An epoch's id is its Access's slot, plus a multiple of kSlots that this rank uses only once.
constexpr std::uint64_t kSlots = 1 << 22;

struct Registry {
  std::vector<Access*> slots;
  std::vector<std::uint64_t> free;
};
Registry& registry = *new Registry;
std::uint64_t epochs_opened = 0;
std::uint64_t revocations_heard = 0;

std::uint64_t take_slot(Access* access) {
  if (registry.free.empty()) {
    if (registry.slots.size() == kSlots) throw std::bad_alloc();
    registry.free.push_back(registry.slots.size());
    registry.slots.emplace_back();
  }
  const std::uint64_t slot = registry.free.back();
  registry.free.pop_back();
  registry.slots[slot] = access;
  return slot;
}

}  // namespace

Access::Access(ContextId window, int target, Rank peer)
    : window(window),
      target(target),
      peer(peer),
      far_(port::machine_of(peer) != port::machine_of(port::my_rank())),
      id_(take_slot(this)) {}

Access::~Access() {
  close();
  registry.slots[id_ % kSlots] = nullptr;
  registry.free.push_back(id_ % kSlots);
}

Access* Access::of(wire::EpochId epoch) {
  Access* access = registry.slots[epoch % kSlots];
  return access != nullptr && access->id_ == epoch && access->open_ ? access : nullptr;
}

void Access::route(const wire::Record& record) {
  if (record.header.kind == wire::Kind::kRevoked) ++revocations_heard;
  if (Access* access = of(record.as<wire::EpochId>().value())) access->on_reply(record);
}

void Access::route_news() {
  for (Access* access : registry.slots) {
    if (access != nullptr && access->open_) access->on_news();
  }
}

int Access::obstacle(wire::Mode mode) const {
  if (port::expelled()) return MPIX_ERR_UNREACHABLE;  // the target may well be alive
  if (port::revoked(window)) return MPIX_ERR_REVOKED;
  if (port::failed(peer)) return MPIX_ERR_PROC_FAILED;
  const wire::Reach reach = port::standing_of(peer).reach;
  const bool rides_out = mode == wire::Mode::kActive && reach == wire::Reach::kUnreachable;
  return reach == wire::Reach::kLive || rides_out ? MPI_SUCCESS : MPIX_ERR_UNREACHABLE;
}

void Access::open(wire::Mode mode, bool direct) {
  id_ = ++epochs_opened * kSlots + id_ % kSlots;
  mode_ = mode;
  era_ = port::standing_of(peer).era;
  if (far_) opened_at_ = read_clock();
  open_ = true;
  direct_ = direct;
  unconfirmed_ = unlocking_ = untold_silence_ = false;
  unseen_ = counted = rejected_ = 0;
  cut_.reset();
  issued_ = wire::record_bytes(sizeof(wire::Lock));
  asked_ = synced_ = acked_ = 0;
  lock_position_ = port::channel.outbox.position();
  holding_unaided_ = false;
  ask_at_ = wire::kEagerCredit;
  error_ = obstacle(mode);
  at_target_ = error_ == MPI_SUCCESS;
  if (at_target_) port::post(peer, wire::Lock{id_, window, seen, era_, mode, direct, far_});
}

void Access::close() {
  if (!std::exchange(open_, false)) return;
  used = false;
  let_go_unaided();
  if (std::exchange(at_target_, false)) {
    port::post(peer, wire::Sync{id_, issued_, Purpose::kRelease});
    port::hurry();
  } else if (std::exchange(kept_, false)) {
    port::post(peer, wire::Sync{id_, issued_, Purpose::kRelease});  // nobody waits for it
  }
  if (!watchers_.empty() || !reads_.empty()) end(MPI_ERR_RMA_SYNC);
}

bool Access::hold_unaided() {
  holding_unaided_ = shortcut && error_ == MPI_SUCCESS && shortcut->hold(lock_position_);
  if (holding_unaided_) synced_ = acked_ = issued_;
  return holding_unaided_;
}

bool Access::let_go_unaided() {
  if (!std::exchange(holding_unaided_, false) || !shortcut->let_go(lock_position_)) return false;
  at_target_ = false;
  return true;
}

bool Access::run_unaided(Ticket unlock) {
  const bool alone = port::channel.outbox.position() - lock_position_ == unlock - asked_;
  if (!alone || error_ != MPI_SUCCESS || !shortcut->run(lock_position_, *this)) return false;
  acked_ = unlock;
  return true;
}

void Access::earn(std::size_t bytes, std::size_t planned) {
  // A long call asks for its grant first, so that the answer is back before the credit runs out.
  const bool early = synced_ == 0 && issued_ + planned > wire::kEagerCredit;
  if (early || issued_ - synced_ >= kSyncEvery) sync(Purpose::kProgress);
  const auto limit = [&] { return granted() ? acked_ + kCredit : wire::kEagerCredit; };
  if (issued_ + bytes > limit()) {
    if (synced_ == acked_) sync(Purpose::kProgress);
    await_that([&] { return issued_ + bytes <= limit() || error_ != MPI_SUCCESS; });
  }
  check();
  ask_at_ = std::min(limit(), synced_ + kSyncEvery);
}

Ticket Access::sync(Purpose purpose) {
  synced_ = issued_ += kSyncBytes;
  unlocking_ |= purpose == Purpose::kUnlock;
  if (error_ == MPI_SUCCESS) port::post(peer, wire::Sync{id_, synced_, purpose});
  return synced_;
}

void Access::watch(RequestPtr request) {
  spend(0, 0, kSyncBytes);  // syncs are parked too
  watchers_.push({sync(Purpose::kProgress), std::move(request)});
  if (error_ != MPI_SUCCESS) end(error_);
}

// A waiter has nothing in flight, so its engine would not otherwise notice a broken path.
void Access::nudge(Time& nudged) const {
  const Time now = read_clock();
  if (now - nudged < kNudgeEvery) return;
  nudged = now;
  port::post(peer, wire::Nudge{});
}

std::optional<Error> Access::conclude(Ticket ticket, Purpose purpose) {
  if (purpose == Purpose::kUnlock && acked_ >= ticket) {
    at_target_ = false;
    error_ = MPI_SUCCESS;  // whatever came after the unlock came too late to matter
  }
  if (error_ != MPI_SUCCESS) return told();
  if (rejected_ != 0) return rejection();
  if (purpose == Purpose::kFlush && unconfirmed_ && !confirm(ticket)) return told();
  return std::nullopt;
}

void Access::complete(Purpose purpose) {
  const Ticket ticket = sync(purpose);
  await(ticket);
  if (auto error = conclude(ticket, purpose)) throw *std::move(error);
}

// The rank can be stopped anywhere, and its lock reclaimed, with the acknowledgment in its hand.
// What decides is whether the Confirm was in the outbox when the engine took its cut.
bool Access::confirm(Ticket ticket) {
  unconfirmed_ = ticket != issued_;  // another thread has issued more
  port::post(peer, wire::Confirm{id_, ticket});
  const std::uint64_t position = port::channel.outbox.position();
  std::atomic_thread_fence(std::memory_order_seq_cst);
  const std::uint64_t revocations = port::channel.mailbox->revocations.load();
  if (revocations <= revocations_heard) return true;
  port::wait_until([&] { return revocations_heard >= revocations; });
  return !cut_ || position <= *cut_;
}

void Access::on_reply(const wire::Record& record) {
  const wire::Kind kind = record.header.kind;
  if (kind == wire::Kind::kRevoked) {
    cut_ = record.as<wire::Revoked>().value().cut;
    at_target_ = false;
    return end(MPIX_ERR_LOCK_LOST);
  }
  if (error_ != MPI_SUCCESS) return;
  if (kind == wire::Kind::kAck) return on_ack(record.as<wire::Ack>().value());
  if (kind == wire::Kind::kOver) return on_over(record.as<wire::Over>().value());
  Bytes data = record.body;
  const bool valid = wire::take<wire::Data>(data).value().valid != 0;
  fetched(valid ? data : Bytes());
}

void Access::fetched(Bytes packed) {
  reads_.front().cursor.unpack(reads_.front().base, packed);
  reads_.pop_front();
}

void Access::on_ack(const wire::Ack& ack) {
  acked_ = ack.ticket;
  rejected_ += ack.rejected;
  kept_ = ack.kept != 0;
  for (; !watchers_.empty() && watchers_.front().ticket <= acked_; watchers_.pop_front()) {
    if (ack.rejected == 0) {
      watchers_.front().request->complete();
    } else {
      watchers_.front().request->fail(rejection());
    }
  }
}

void Access::on_over(const wire::Over& over) {
  at_target_ = direct_ && over.ending == wire::Ending::kUnseenReport;
  switch (over.ending) {
    case wire::Ending::kTargetFailed:
      port::hear_failed(peer);
      return end(MPIX_ERR_PROC_FAILED);
    case wire::Ending::kUnreachable:
      return end(MPIX_ERR_UNREACHABLE);
    case wire::Ending::kLockLost:
      return end(MPIX_ERR_LOCK_LOST);
    case wire::Ending::kUnseenReport:
      unseen_ = over.newest;
      return end(MPIX_ERR_LOCK_RECLAIMED);
  }
}

void Access::on_news() {
  const bool locks = mode_ != wire::Mode::kActive;
  // If the silence came and went before the program looked, what it needs to know is the outcome.
  if (untold_silence_ && (port::expelled() || obstacle(mode_) == MPI_SUCCESS)) {
    error_ = MPIX_ERR_LOCK_LOST;
  } else if (untold_silence_) {
    error_ = obstacle(mode_);
  }
  if (error_ != MPI_SUCCESS) return;
  // An unlock that has left may have been applied, and then no lock was reclaimed.
  const bool unanswered = locks && far_ && unlocking_ && acked_ < synced_;
  if (locks && port::expelled()) return end(unanswered ? MPIX_ERR_UNREACHABLE : MPIX_ERR_LOCK_LOST);
  const int error_class = obstacle(mode_);
  const bool abandoned = locks && era_ != port::standing_of(peer).era;
  // An abandoned epoch must be reclaimed, with a report, and not released.
  if (abandoned || error_class == MPIX_ERR_PROC_FAILED) at_target_ = false;
  if (abandoned && unanswered) port::post(peer, wire::Sync{id_, issued_, Purpose::kAbandon});
  untold_silence_ = abandoned && !unlocking_;
  if (error_class != MPI_SUCCESS) return end(error_class);
  if (abandoned) end(MPIX_ERR_UNREACHABLE);
}

// No reply touches the program's buffers after this.
void Access::end(int error_class) {
  if (error_ == MPI_SUCCESS) error_ = error_class;
  reads_.clear();
  for (; !watchers_.empty(); watchers_.pop_front()) watchers_.front().request->fail(told());
}

Error Access::told() {
  untold_silence_ = false;
  seen = std::max(seen, unseen_);
  return describe(error_);
}

Error Access::rejection() {
  rejected_ = 0;
  return {MPI_ERR_RMA_RANGE, "an operation reached outside the memory that rank {} exposes",
          target};
}

Error Access::describe(int error_class) const {
  if (port::expelled()) return {error_class, "this rank's machine was expelled from the job"};
  switch (error_class) {
    case MPIX_ERR_PROC_FAILED:
      return {error_class, "rank {} has failed, and its window is lost", target};
    case MPIX_ERR_UNREACHABLE:
      return {error_class, "rank {}, or a holder that stores to it directly, does not answer",
              target};
    case MPIX_ERR_LOCK_LOST:
      return {error_class, "the lock on rank {} was reclaimed from this rank", target};
    case MPIX_ERR_LOCK_RECLAIMED:
      return {error_class, "rank {} has a report of a reclaimed lock; nothing was applied", target};
    case MPIX_ERR_REVOKED:
      return {error_class, "the window was revoked"};
    default:
      return {error_class, "the epoch on rank {} was left unfinished", target};
  }
}

}  // namespace tidelock::mpi::rma
