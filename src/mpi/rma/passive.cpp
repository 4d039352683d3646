// Passive-target synchronization: locks, flushes and unlocks.
#include <mpi-ext.h>

#include <boost/container/small_vector.hpp>

#include "mpi/binding/api.hpp"
#include "mpi/core/phase.hpp"
#include "mpi/rma/ending.hpp"
#include "mpi/rma/gate_polling.hpp"
#include "mpi/rma/grants.hpp"
#include "mpi/rma/lock_standing.hpp"
#include "mpi/rma/locked_work.hpp"
#include "mpi/rma/new_locks.hpp"
#include "mpi/rma/overlap.hpp"
#include "mpi/rma/window.hpp"

namespace tidelock::mpi::rma {

using wire::Mode;
using wire::Purpose;

void await_pending_grant() {
  Access* access = Access::of(std::exchange(ungranted_epoch, 0));
  if (access != nullptr && !access->epoch.granted()) access->reach(Purpose::kProgress);
}

namespace {

// A fence that no operation followed opened no epoch.
bool is_idle(const Window& window) {
  return window.phase == Phase::kIdle || (window.phase == Phase::kFence && window.opened.empty());
}

bool is_passive(const Window& window) {
  return window.phase == Phase::kLocks || window.phase == Phase::kLockAll;
}

void check_passive(const Window& window) {
  if (!is_passive(window)) throw Error(MPI_ERR_RMA_SYNC, "the window is not locked");
}

void check_not_revoked(ContextId window) {
  if (port::revoked(window)) throw Error(MPIX_ERR_REVOKED, "the window was revoked");
}

void check_locked(const Access& access) {
  if (!access.is_open()) throw Error(MPI_ERR_RMA_SYNC, "rank {} is not locked", access.target);
}

// Even the local form asks the target, because it must report a lock that has been lost.
[[gnu::noinline]] void flush_by_any_means(Window& window, int rank, Purpose purpose) {
  if (rank == MPI_PROC_NULL) return;
  Access& access = window.access(rank);
  check_passive(window);
  check_may_await(access);
  await_grants(access.id());
  if (access.gate) poll_for_gate();
  if (window.phase == Phase::kLockAll && !access.is_open()) window.prepare(access);
  if (window.phase == Phase::kLockAll && !access.is_open()) open_new_lock(window, access);
  check_locked(access);
  ungranted_epoch = 0;
  if (access.has_new_lock) check_new_locks(window, std::array{&access});
  if (access.complete_in_gate(purpose)) {
    // Until the engine sees that the writes which it took in are saved, it has all later ones
    // logged. So the log would fill again and again.
    if (purpose == Purpose::kFlush && std::exchange(access.has_filled_log, false))
      access.reach(Purpose::kProgress);
    return;
  }
  Access::Completion completion(access, purpose);
  if (access.has_new_lock) {
    completion.await();
    check_new_locks(window, std::array{&access});
  }
  completion.finish();
}

[[gnu::always_inline]] inline void flush(int rank, MPI_Win win, Purpose purpose) {
  Window& window = windows.get(win);
  Access* access = window.known(rank);
  if (access != nullptr && access->gate && ungranted_epoch == 0 && !access->has_new_lock &&
      !access->has_filled_log) {
    poll_for_gate();
    if (access->epoch.locks() && access->complete_in_gate(purpose)) return;
  }
  flush_by_any_means(window, rank, purpose);
}

// No lock is released before the last is granted. So an epoch that succeeds has seen no half of an
// update, even if its intent was overtaken. The unlocks themselves show that their locks have
// lasted, but none is awaited at a target for which MPI_Win_flush_all has answered.
void prepare_unlock_all(Window& window, std::span<Access* const> used) {
  if (std::ranges::any_of(used, &Access::is_old)) complete_all(used, Purpose::kProgress);
  if (!window.keeps_writers_out()) return;
  const auto was_used = [](const Access* each) { return each->epoch.was_used(); };
  const bool needs_check = window.intent->is_overtaken() ||
                           std::ranges::count_if(window.opened, was_used) != std::ssize(used);
  boost::container::small_vector<Access*, 16> awaited;
  for (Access* access : used) {
    if (!access->epoch.granted() && !access->epoch.failed()) awaited.push_back(access);
  }
  // A lone lock that is still awaited is the last.
  if (awaited.size() == 1 && !needs_check) return awaited[0]->reach(Purpose::kUnlock);
  complete_all({awaited.data(), awaited.size()}, Purpose::kProgress);
  if (needs_check) check_new_locks(window, used);
}

std::optional<Error> complete_used(Window& window, Purpose purpose) {
  await_grants(window.opened.size() == 1 ? window.opened[0]->id() : 0);
  poll_for_gate();
  boost::container::small_vector<Access*, 16> used;
  for (Access* access : window.opened) {
    access->is_due(purpose) ? used.push_back(access) : access->tell_owner();
  }
  if (used.empty()) {
    await_grants();
    port::poll_politely();  // a program may be spinning on its own window
    if (purpose != Purpose::kUnlock) check_not_revoked(window.comm->context);
  }
  const std::span<Access* const> targets(used.data(), used.size());
  if (purpose == Purpose::kUnlock) {
    prepare_unlock_all(window, targets);
    return complete_all(targets, purpose);
  }
  check_new_locks(window, targets);  // those that a gate has granted can then stay there
  return complete_all(targets, purpose, [&] { check_new_locks(window, targets); });
}

void flush_all(MPI_Win win, Purpose purpose) {
  Window& window = windows.get(win);
  if (window.null_locks != 0 && !is_passive(window)) return;
  check_passive(window);
  if (window.has_independent_epochs && window.phase == Phase::kLocks) check_may_await_all(window);
  if (auto error = complete_used(window, purpose)) throw *std::move(error);
}

[[gnu::always_inline]] inline Access& prepare_unlock(Window& window, int rank, bool waits) {
  Access& access = window.access(rank);
  finish_work_under(&access);
  check_locked(access);
  if (window.phase != Phase::kLocks) {
    throw Error(MPI_ERR_RMA_SYNC, "the epoch on rank {} is not from MPI_Win_lock", rank);
  }
  if (waits && access.overlaps) check_may_await(access);
  await_grants(access.id());
  if (access.gate) hear_engine();
  return access;
}

// Loads and stores may follow at once, so these locks cannot be lazy. A flush brings the grant, or
// the error of an unseen report.
void await_direct_lock(Access& access) {
  if (!access.epoch.granted()) access.reach(Purpose::kFlush);
}

void check_may_lock(const Window& window, const Access& access) {
  if ((window.phase != Phase::kLocks && !is_idle(window)) ||
      window.intent->kind() == wire::Intent::kAll) {
    throw Error(MPI_ERR_RMA_SYNC, "the window already has an epoch of another kind");
  }
  if (access.is_open()) throw Error(MPI_ERR_RMA_SYNC, "rank {} is already locked", access.target);
}

// Threads whose epochs overlap would keep a recalled intent for ever. But an open epoch may be
// waiting for the caller, so that is held back only in every other spell. Spells double, and so
// come to outlast any epoch.
[[gnu::noinline]] void give_way_to_lock_all(Window& window, const Access& access) {
  if (port::threads_take_turns || std::ranges::any_of(window.opened, &Access::is_callers)) return;
  auto& [length, end] = window.spell;
  if (read_clock() >= end + length) {
    length = std::max(2 * length, timing::kThreadSpell);
    end = read_clock() + length;
  }
  port::wait_until(
      [&] { return !window.intent->is_recalled() || read_clock() >= window.spell.end; });
  check_may_lock(window, access);
}

// Another thread may open something meanwhile.
[[gnu::noinline]] void await_exclusive_intent(Window& window, const Access& access) {
  window.spell = {};
  window.intent->await_grant([&] { return access.obstacle(Mode::kExclusive) != MPI_SUCCESS; });
  check_may_lock(window, access);
}

[[gnu::always_inline]] inline void open_exclusive(Window& window, Access& access) try {
  if (!window.intent->enter(wire::Intent::kExclusive)) await_exclusive_intent(window, access);
  window.open(access, Mode::kExclusive);
  access.intent = &*window.intent;
} catch (...) {
  window.intent->leave();
  throw;
}

void check_may_lock_all(const Window& window, wire::Intent own) {
  if (!is_idle(window) || window.intent->kind() != own) {
    throw Error(MPI_ERR_RMA_SYNC, "the window already has an open epoch");
  }
}

void keep_writers_out(Window& window) try {
  if (window.intent->enter(wire::Intent::kAll)) return;
  window.intent->await_grant(
      [&] { return port::expelled() || port::revoked(window.comm->context); });
  check_may_lock_all(window, wire::Intent::kAll);
} catch (...) {
  window.intent->leave();
  throw;
}

Access& lock_for_all(Window& window, int target) try {
  Access& access = window.access(target);
  window.prepare(access);
  window.open(access, Mode::kShared);
  await_direct_lock(access);
  return access;
} catch (const std::bad_alloc&) {
  window.close_all();
  throw;
}

}  // namespace
}  // namespace tidelock::mpi::rma

namespace tidelock::api {

using mpi::Error;
using namespace mpi::rma;  // NOLINT(google-build-using-namespace)

void Win_lock(int lock_type, int rank, int assert, MPI_Win win) {
  Window& window = windows.get(win);
  if (lock_type != MPI_LOCK_EXCLUSIVE && lock_type != MPI_LOCK_SHARED) {
    throw Error(MPI_ERR_LOCKTYPE, "lock type {} is neither exclusive nor shared", lock_type);
  }
  check_assertions(assert, MPI_MODE_NOCHECK);
  if (rank == MPI_PROC_NULL) return void(++window.null_locks);
  Access& access = window.access(rank);
  await_grants();
  if (access.gate) {
    poll_for_gate();
  } else {
    window.prepare(access);
  }
  check_may_lock(window, access);
  if (mpi::port::Entry::threaded && lock_type == MPI_LOCK_EXCLUSIVE &&
      window.intent->is_recalled()) {
    give_way_to_lock_all(window, access);
  }
  lock_type == MPI_LOCK_EXCLUSIVE ? open_exclusive(window, access)
                                  : window.open(access, Mode::kShared);
  window.phase = Phase::kLocks;
  try {
    if (is_known_to_have_no_lock) [[unlikely]] {
      note_new_lock();
    }
    if (window.is_direct(rank)) {
      await_direct_lock(access);
    } else {
      put_off_grant(access.id());
      // Another thread's MPI_Win_flush_all would have to wait for the grant, which can deadlock.
      if (mpi::port::Entry::threaded && !window.has_independent_epochs) await_grants();
    }
  } catch (const std::bad_alloc&) {
    window.close(access);
    throw;
  }
  if (access.epoch.failed()) window.close(access);
  access.check();
}

void Win_unlock_begin(int rank, MPI_Win win) {
  Window& window = windows.get(win);
  if (rank == MPI_PROC_NULL) return;
  Access& access = prepare_unlock(window, rank, false);
  if (window.has_independent_epochs) let_overlap(access);
  const bool is_complete = access.complete_in_gate(Purpose::kUnlock);
  access.note_begun_unlock();
  if (is_complete) return;
  if (access.is_old()) access.reach(Purpose::kProgress);
  access.sync(Purpose::kUnlock, window.has_late_unlocks);
  mpi::port::hurry();
}

void Win_unlock(int rank, MPI_Win win) try {
  Window& window = windows.get(win);
  if (rank == MPI_PROC_NULL) return void(window.null_locks -= window.null_locks != 0 ? 1 : 0);
  Access& access = prepare_unlock(window, rank, true);
  ungranted_epoch = 0;  // unlike a begun unlock, this waits
  if (access.complete_in_gate(Purpose::kUnlock)) return window.close(access);
  if (access.is_old()) access.reach(Purpose::kProgress);
  std::optional<Error> error;
  attempt(error, [&] { access.complete(Purpose::kUnlock); });
  window.close(access);
  if (!error) return;
  note_failed_unlock();
  throw *std::move(error);
} catch (const std::bad_alloc&) {
  die_for_memory();
}

void Win_lock_all(int assert, MPI_Win win) {
  Window& window = windows.get(win);
  check_assertions(assert, MPI_MODE_NOCHECK);
  await_grants();
  check_may_lock_all(window, wire::Intent::kNone);
  mpi::port::poll();
  if (assert != MPI_MODE_NOCHECK) keep_writers_out(window);
  for (auto& [target, access] : window.accesses) access.epoch.forget_failure();
  window.phase = Phase::kLockAll;
  window.losses_at_lock_all = Access::losses_heard();
  window.first_grant = Time::max();
  if (is_known_to_have_no_lock) note_new_lock();
  // Other targets are taken at first use, but loads and stores give no sign of theirs.
  const bool shared = window.flavor == MPI_WIN_FLAVOR_SHARED;
  const int first = shared ? 0 : window.comm->rank();
  std::vector<Access*> untold;  // reports come first
  for (int target = first; target < (shared ? window.comm->size() : first + 1); ++target) {
    Access& access = lock_for_all(window, target);
    if (access.error() == MPIX_ERR_LOCK_RECLAIMED) {
      untold.insert(untold.begin(), &access);
    } else if (access.error() == MPIX_ERR_PROC_FAILED) {
      // A dead rank's segment can still be loaded, but has lost its lock and its reports.
      if (shared && window.segments[target].size != 0 && !access.loss_told)
        untold.push_back(&access);
    } else if (access.error() != MPI_SUCCESS) {
      window.close_all();
      access.check();
    }
  }
  if (untold.empty()) return;
  window.close_all();
  for (Access* access : untold) {
    if (access->error() != untold.front()->error()) break;  // the next call tells of these
    access->loss_told = access->told().error_class() == MPIX_ERR_PROC_FAILED;
  }
  untold.front()->check();
}

void Win_unlock_all(MPI_Win win) try {
  Window& window = windows.get(win);
  finish_work_under(&window);
  if (window.phase != Phase::kLockAll) {
    throw Error(MPI_ERR_RMA_SYNC, "the window has no epoch from MPI_Win_lock_all");
  }
  auto error = complete_used(window, Purpose::kUnlock);
  window.close_all();
  if (!error) return;
  note_failed_unlock();
  throw *std::move(error);
} catch (const std::bad_alloc&) {
  die_for_memory();
}

void Win_flush(int rank, MPI_Win win) { flush(rank, win, Purpose::kFlush); }
void Win_flush_local(int rank, MPI_Win win) { flush(rank, win, Purpose::kProgress); }
void Win_flush_all(MPI_Win win) { flush_all(win, Purpose::kFlush); }
void Win_flush_local_all(MPI_Win win) { flush_all(win, Purpose::kProgress); }

void Win_sync(MPI_Win win) {
  const tidelock::ContextId context = windows.get(win).comm->context;
  if (mpi::phase != mpi::Phase::kForked) {
    await_grants();
    poll_for_own_window();
  }
  std::atomic_thread_fence(std::memory_order_seq_cst);
  check_not_revoked(context);
}

}  // namespace tidelock::api
