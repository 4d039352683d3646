#include "mpi/rma/access.hpp"

#include <mpi-ext.h>

#include <boost/scope_exit.hpp>

#include "mpi/port/news.hpp"

namespace tidelock::mpi::rma {
namespace {

using protocol::Failure;
using protocol::OriginEpoch;
using wire::Purpose;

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
std::uint64_t losses = 0;

// Unlike a thread's id, this is never used again.
std::uint64_t this_thread() {
  static std::uint64_t threads = 0;
  [[gnu::tls_model("initial-exec")]] static thread_local std::uint64_t number = 0;
  return number != 0 ? number : number = ++threads;
}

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

int class_of(Failure failure) {
  constexpr std::array kClasses{MPI_SUCCESS,        MPIX_ERR_PROC_FAILED,    MPIX_ERR_UNREACHABLE,
                                MPIX_ERR_LOCK_LOST, MPIX_ERR_LOCK_RECLAIMED, MPIX_ERR_REVOKED};
  return kClasses[static_cast<std::size_t>(failure)];
}

}  // namespace

Access::Access(ContextId window, int target, Rank peer)
    : window(window),
      target(target),
      peer(peer),
      epoch(window, port::machine_of(peer) != port::machine_of(port::my_rank())),
      slot_(take_slot(this)) {}

Access::~Access() {
  close();
  registry.slots[slot_] = nullptr;
  registry.free.push_back(slot_);
}

Access* Access::of(wire::EpochId epoch) {
  Access* access = registry.slots[epoch % kSlots];
  return access != nullptr && access->id() == epoch && access->is_open() ? access : nullptr;
}

void Access::route(const wire::Record& record) {
  if (record.header.kind == wire::Kind::kIntentNews) {
    return Intent::route(record.as<wire::IntentNews>().value());
  }
  if (record.header.kind == wire::Kind::kRevoked) ++revocations_heard;
  if (Access* access = of(record.as<wire::EpochId>().value())) access->on_reply(record);
}

void Access::route_news() {
  for (Access* access : registry.slots) {
    if (access == nullptr || !access->is_open()) continue;
    if (const auto sync = access->epoch.hear(access->outlook())) port::post(access->peer, *sync);
    access->settle_requests();
  }
}

bool Access::route_overtaking(ContextId window) {
  bool has_stopped = false;
  for (Access* access : registry.slots) {
    if (access == nullptr || access->window != window || !access->is_open()) continue;
    if (const auto sync = access->epoch.hear_overtaking()) {
      port::post(access->peer, *sync);
      has_stopped = true;
    }
  }
  return has_stopped;
}

std::uint64_t Access::losses_heard() { return losses; }

protocol::Outlook Access::outlook() const {
  if (!port::has_news()) return {};
  const port::PeerState standing = port::peer_state_of(peer);
  return {port::expelled(), port::revoked(window), port::lost(peer), standing.reach,
          standing.link_generation};
}

int Access::obstacle(wire::Mode mode) const { return class_of(outlook().obstacle(mode)); }
int Access::error() const { return class_of(epoch.failure()); }
Error Access::told() { return describe(class_of(epoch.tell())); }
bool Access::is_callers() const { return opened_by_ == this_thread(); }
bool Access::is_due(Purpose purpose) { return epoch.is_due(purpose, this_thread()); }

int Access::hand_over_error() {
  epoch.hand_over(this_thread());
  if (epoch.rejected() == 0 && epoch.was_saved_before_failing()) return MPI_SUCCESS;
  return !epoch.failed() && epoch.rejected() != 0 ? MPI_ERR_RMA_RANGE : error();
}

void Access::open(wire::Mode mode, bool direct) {
  epoch.open(++epochs_opened * kSlots + slot_, mode, direct, outlook());
  if (is_far()) opened_at_ = read_clock();
  if (port::Entry::threaded) opened_by_ = this_thread();
  if (gate && !epoch.failed() && (!epoch.locks() || gate->lock(epoch.lock(), last_record_))) {
    return epoch.granted_in_gate();
  }
  announce();
}

void Access::open_as_lost() {
  epoch.open(++epochs_opened * kSlots + slot_, wire::Mode::kShared, false, outlook());
  epoch.give_up();
}

void Access::give_up() {
  announce();
  if (const auto record = epoch.give_up()) {
    port::post(peer, *record);
    last_record_ = port::channel.outbox.position();
    port::hurry();
  }
  settle_requests();
  port::wake_threads();
}

void Access::close() {
  if (!is_open()) return;
  has_new_lock = has_filled_log = overlaps = has_begun_unlock_ = false;
  locked_since = Time::max();
  if (gate) epoch.leave(gate->user());
  tell_owner();
  completions_.clear_and_dispose([&](Completion* other) {
    if (epoch.failed()) {
      other->result_ = describe(error());
    } else if (epoch.rejected() != 0) {
      other->result_ = rejection();
    } else if (!epoch.has_acked(other->call_.ticket)) {
      other->result_ = describe(MPI_ERR_RMA_SYNC);
    }
  });
  const bool urgent = epoch.holds_up_others();
  if (const auto release = epoch.close()) {
    port::post(peer, *release);
    last_record_ = port::channel.outbox.position();
    if (urgent) port::hurry();
  }
  if (watchers_.empty() && reads_.empty()) return;
  reads_.clear();
  for (; !watchers_.empty(); watchers_.pop_front()) {
    watchers_.front().request->fail(describe(MPI_ERR_RMA_SYNC));
  }
}

void Access::note_begun_unlock() {
  has_begun_unlock_ = true;
  if (epoch.is_over()) leave_intent();
}

void Access::let_records_arrive() {
  if (is_open() && epoch.has_records_under_way()) reach(Purpose::kLastProgress);
}

void Access::leave_without_unlock() {
  // A release could overtake the records that are before a begun unlock.
  if (epoch.is_leaving()) let_records_arrive();
  if (epoch.is_unfinished()) {
    announce();
    port::post(peer, epoch.leave_without_unlock());
    port::hurry();
  }
  close();
}

void Access::earn(std::size_t bytes, std::size_t planned) {
  if (epoch.should_ask_for_credit(bytes, planned)) sync(Purpose::kProgress);
  if (!epoch.has_credit(bytes)) {
    await_that([&] {
      // Another thread may have taken the credit that came.
      if (epoch.should_ask_for_credit(bytes, planned)) sync(Purpose::kProgress), port::hurry();
      return epoch.has_credit(bytes) || epoch.failed();
    });
  }
  check();
}

void Access::await_calls() {
  if (calls_under_way_ == 0) return;
  ++waiting_for_calls_;
  BOOST_SCOPE_EXIT_ALL(&) {
    --waiting_for_calls_;
    port::wake_threads();
  };
  port::wait_until([&] { return calls_under_way_ == 0; });
}

void Access::sync(Purpose purpose, bool is_unhurried) {
  if (would_split_a_call(purpose)) [[unlikely]] {
    const wire::EpochId meant = id();
    await_calls();
    if (id() != meant) return;  // another thread has ended it, and begun the next
  }
  if (gate) announce();
  if (auto record = epoch.sync(purpose, this_thread())) {
    record->is_unhurried = is_unhurried ? 1 : 0;
    port::post(peer, *record);
  }
}

void Access::watch(RequestPtr request, std::uint64_t rejected) {
  if (complete_in_gate(Purpose::kProgress)) return request->complete();
  spend(0, 0, wire::record_bytes(sizeof(wire::Sync)));  // syncs are parked too
  sync(Purpose::kProgress);
  watchers_.push({epoch.call(Purpose::kProgress).ticket, rejected, std::move(request)});
  settle_requests();
}

// A waiter has nothing in flight, so its engine would not otherwise notice a broken path.
void Access::nudge(Time& due) const {
  const Time now = read_clock();
  if (now < due) return;
  due = now + kNudgeEvery;
  port::post(peer, wire::Nudge{});
}

Access::Completion::Completion(Access& access, Purpose purpose) : access_(access) {
  access.completions_.push_back(*this);
  access.sync(purpose);
  call_ = access.epoch.call(purpose);
}

std::optional<Error> Access::Completion::conclude() {
  using Completion = OriginEpoch::Completion;
  if (!is_linked()) return result_;
  const Completion verdict = access_.epoch.conclude(call_, this_thread());
  if (verdict == Completion::kSuccess || (verdict == Completion::kConfirm && confirm())) return {};
  if (!is_linked()) return result_;
  return verdict == Completion::kRejected ? access_.rejection() : access_.told();
}

std::optional<Error> Access::Completion::conclude_among_all() {
  auto error = conclude();
  if (is_linked() && call_.purpose != Purpose::kProgress) access_.epoch.sweep(call_);
  return error;
}

// The engine counts a revocation and then reads the outbox; this does the opposite.
bool Access::Completion::confirm() {
  port::post(access_.peer, access_.epoch.confirmation(call_));
  const std::uint64_t position = port::channel.outbox.position();
  std::atomic_thread_fence(std::memory_order_seq_cst);
  const std::uint64_t revocations = port::channel.mailbox->revocations.load();
  port::wait_until([&] { return revocations_heard >= revocations; });
  return is_linked() && access_.epoch.confirmed(call_, position);
}

void Access::Completion::finish() {
  await();
  auto error = conclude();
  if (!error) return;
  if (call_.purpose == Purpose::kFlush && is_linked()) access_.epoch.tell_rejections(this_thread());
  throw *std::move(error);
}

void Access::on_reply(const wire::Record& record) {
  const wire::Kind kind = record.header.kind;
  if (kind == wire::Kind::kAck) {
    const auto ack = record.as<wire::Ack>().value();
    if (has_new_lock && !exclusive_until) {
      locked_since = ack.arrived_by;
      exclusive_until = ack.exclusive_until;
      *first_grant = std::min(*first_grant, locked_since);
    }
    epoch.hear(ack);
  } else if (kind == wire::Kind::kRevoked) {
    epoch.hear(record.as<wire::Revoked>().value());
  } else if (kind == wire::Kind::kOver) {
    epoch.hear(record.as<wire::Over>().value());
  } else if (!epoch.failed()) {
    Bytes data = record.body;
    const bool valid = wire::take<wire::Data>(data).value().valid != 0;
    reads_.front().cursor.unpack(reads_.front().base, valid ? data : Bytes());
    return reads_.pop_front();
  }
  settle_requests();
}

// After a failure, no reply touches the program's buffers.
void Access::settle_requests() {
  if (epoch.failed()) reads_.clear();
  if (epoch.failure() == Failure::kLockLost) ++losses;
  if (has_begun_unlock_ && epoch.is_over()) leave_intent();
  for (; !watchers_.empty() && epoch.has_reached(watchers_.front().ticket); watchers_.pop_front()) {
    const Watcher& watcher = watchers_.front();
    if (epoch.failed()) {
      watcher.request->fail(told());
    } else if (epoch.rejected() != watcher.rejected) {
      watcher.request->fail(rejection());
    } else {
      watcher.request->complete();
    }
  }
}

Error Access::rejection() const {
  return {MPI_ERR_RMA_RANGE, "an operation reached outside the memory that rank {} exposes",
          target};
}

Error Access::describe(int error_class) const {
  if (port::expelled()) return {error_class, "this rank's machine was expelled from the job"};
  switch (error_class) {
    case MPIX_ERR_PROC_FAILED:
      return {error_class, "rank {} has failed, and its window is lost", target};
    case MPIX_ERR_UNREACHABLE:
      return {error_class,
              "rank {} is cut off, or it or a holder that stores to it directly does not answer",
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
