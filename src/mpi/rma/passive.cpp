// Passive-target synchronization: locks, flushes and unlocks.
#include "mpi/binding/api.hpp"
#include "mpi/rma/grants.hpp"
#include "mpi/rma/queries.hpp"
#include "mpi/rma/window.hpp"

namespace tidelock::mpi::rma {

using wire::Mode;
using wire::Purpose;

void await_pending_grant() {
  Access* access = Access::of(std::exchange(ungranted_epoch, 0));
  if (access != nullptr && !access->granted()) access->await(access->sync(Purpose::kProgress));
}

namespace {

// A fence that no operation followed opened no epoch.
bool is_idle(const Window& window) {
  return window.phase == Phase::kIdle || (window.phase == Phase::kFence && window.opened.empty());
}

void check_passive(const Window& window) {
  if (window.phase != Phase::kLocks && window.phase != Phase::kLockAll) {
    throw Error(MPI_ERR_RMA_SYNC, "the window is not locked");
  }
}

void check_locked(const Access& access) {
  if (!access.is_open()) throw Error(MPI_ERR_RMA_SYNC, "rank {} is not locked", access.target);
}

// Even the local form asks the target, because it must report a lock that has been lost.
void flush(int rank, MPI_Win win, Purpose purpose) {
  Window& window = windows.get(win);
  if (rank == MPI_PROC_NULL) return;
  Access& access = window.access(rank);
  check_passive(window);
  await_grants(access.id());
  if (window.phase == Phase::kLockAll && !access.is_open()) window.open(access, Mode::kSharedAll);
  check_locked(access);
  ungranted_epoch = 0;
  access.complete(purpose);
}

std::optional<Error> complete_used(Window& window, Purpose purpose) {
  await_grants(window.opened.size() == 1 ? window.opened[0]->id() : 0);
  std::vector<Access*> used;
  for (Access* access : window.opened) {
    if (access->used) used.push_back(access);
    if (purpose != Purpose::kProgress) access->used = false;
  }
  if (used.empty()) {
    await_grants();
    port::poll_politely();  // a program may be spinning on its own window
  }
  if (purpose == Purpose::kUnlock && std::ranges::any_of(used, &Access::is_old)) {
    reach_all(used, Purpose::kProgress);
  }
  return complete_all(used, purpose);
}

void flush_all(MPI_Win win, Purpose purpose) {
  Window& window = windows.get(win);
  check_passive(window);
  if (auto error = complete_used(window, purpose)) throw *std::move(error);
}

// Loads and stores may follow at once, so these locks cannot be lazy.
void await_direct_lock(Window& window, Access& access) {
  if (access.hold_unaided()) return;
  // A flush reports an unseen report. Of another rank, the program may still ask for the count.
  const bool own = access.target == window.comm->rank();
  access.await(access.sync(own ? Purpose::kFlush : Purpose::kProgress));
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
  if (rank == MPI_PROC_NULL) return;
  Access& access = window.access(rank);
  await_grants();
  if (window.phase != Phase::kLocks && !is_idle(window)) {
    throw Error(MPI_ERR_RMA_SYNC, "the window already has an epoch of another kind");
  }
  if (access.is_open()) throw Error(MPI_ERR_RMA_SYNC, "rank {} is already locked", rank);
  if (!access.shortcut_sought) seek_shortcut(access, window.is_direct(rank));
  mpi::port::poll();
  window.phase = Phase::kLocks;
  window.open(access, lock_type == MPI_LOCK_EXCLUSIVE ? Mode::kExclusive : Mode::kShared);
  if (window.is_direct(rank)) {
    await_direct_lock(window, access);
  } else {
    ungranted_epoch = access.id();
  }
  if (access.error() != MPI_SUCCESS) window.close(access);
  access.check();
}

void Win_unlock(int rank, MPI_Win win) {
  Window& window = windows.get(win);
  if (rank == MPI_PROC_NULL) return;
  Access& access = window.access(rank);
  check_locked(access);
  if (window.phase != Phase::kLocks) {
    throw Error(MPI_ERR_RMA_SYNC, "the epoch on rank {} is not from MPI_Win_lock", rank);
  }
  await_grants(access.id());
  ungranted_epoch = 0;
  if (access.let_go_unaided() || (rank == window.comm->rank() && access.quiet())) {
    // A lock that permits direct stores is never reclaimed, so there is nothing to confirm.
    mpi::port::poll();
    window.close(access);
    return access.check();
  }
  if (access.is_old()) access.await(access.sync(Purpose::kProgress));
  const bool whole = access.may_run_unaided();
  const wire::Ticket ticket = access.sync(Purpose::kUnlock);
  if (!whole || !access.run_unaided(ticket)) access.await(ticket);
  auto error = access.conclude(ticket, Purpose::kUnlock);
  window.close(access);
  if (error) throw *std::move(error);
}

void Win_lock_all(int assert, MPI_Win win) {
  Window& window = windows.get(win);
  check_assertions(assert, MPI_MODE_NOCHECK);
  await_grants();
  if (!is_idle(window)) throw Error(MPI_ERR_RMA_SYNC, "the window already has an open epoch");
  mpi::port::poll();
  for (auto& [target, access] : window.accesses) access.forget_error();
  window.phase = Phase::kLockAll;
  // Other targets are taken at first use, but loads and stores give no sign of theirs.
  const bool shared = window.flavor == MPI_WIN_FLAVOR_SHARED;
  const int first = shared ? 0 : window.comm->rank();
  for (int target = first; target < (shared ? window.comm->size() : first + 1); ++target) {
    Access& access = window.access(target);
    window.open(access, Mode::kSharedAll);
    access.await(access.sync(Purpose::kProgress));
    // Nobody can lock a dead rank's segment, so that one needs no guarding.
    if (access.error() == MPI_SUCCESS || mpi::port::failed(access.peer)) continue;
    window.close_all();
    access.check();
  }
}

void Win_unlock_all(MPI_Win win) {
  Window& window = windows.get(win);
  if (window.phase != Phase::kLockAll) {
    throw Error(MPI_ERR_RMA_SYNC, "the window has no epoch from MPI_Win_lock_all");
  }
  auto error = complete_used(window, Purpose::kUnlock);
  window.close_all();
  if (error) throw *std::move(error);
}

void Win_flush(int rank, MPI_Win win) { flush(rank, win, Purpose::kFlush); }
void Win_flush_local(int rank, MPI_Win win) { flush(rank, win, Purpose::kProgress); }
void Win_flush_all(MPI_Win win) { flush_all(win, Purpose::kFlush); }
void Win_flush_local_all(MPI_Win win) { flush_all(win, Purpose::kProgress); }

void Win_sync(MPI_Win win) {
  windows.get(win);
  await_grants();
  mpi::port::poll_politely();
  std::atomic_thread_fence(std::memory_order_seq_cst);
}

}  // namespace tidelock::api
