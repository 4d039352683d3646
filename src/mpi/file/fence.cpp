#include "mpi/file/fence.hpp"

#include <mpi-ext.h>

#include "mpi/binding/api.hpp"
#include "mpi/port/port.hpp"
#include "mpi/rma/window.hpp"

namespace tidelock::mpi::file {
namespace {

bool is_exclusive(const rma::Access* access) {
  return access->is_open() && !access->epoch.is_leaving() &&
         access->mode() == wire::Mode::kExclusive;
}

void confirm_locks(MPI_Win /*handle*/, rma::Window& window) {
  if (window.phase != rma::Phase::kLocks) return;
  // A lock that another thread is waiting for guards nothing yet.
  std::vector<rma::Access*> held;
  std::ranges::copy_if(window.opened, std::back_inserter(held), [](const rma::Access* access) {
    return is_exclusive(access) && access->epoch.granted() && !access->epoch.failed();
  });
  for (rma::Access* access : held) {
    if (is_exclusive(access) && !access->complete_in_gate(wire::Purpose::kProgress)) {
      access->reach(wire::Purpose::kProgress);
    }
  }
}

void refuse_failed_locks(MPI_Win /*handle*/, rma::Window& window) {
  if (window.phase != rma::Phase::kLocks) return;
  for (const rma::Access* access : window.opened) {
    if (!is_exclusive(access) || access->error() == MPI_SUCCESS) continue;
    throw Error(access->error(), "files cannot be changed until a failed lock is unlocked: {}",
                access->describe(access->error()).message());
  }
}

bool is_locked(const rma::Window& window) {
  return window.phase == rma::Phase::kLockAll ||
         (window.phase == rma::Phase::kLocks &&
          std::ranges::any_of(window.opened,
                              [](const rma::Access* access) { return access->is_open(); }));
}

bool any_window(bool (*is_meant)(const rma::Window&)) {
  bool found = false;
  rma::windows.for_each(
      [&](MPI_Win /*handle*/, rma::Window& window) { found |= is_meant(window); });
  return found;
}

}  // namespace

bool holds_exclusive_lock() {
  return any_window([](const rma::Window& window) {
    return window.phase == rma::Phase::kLocks && std::ranges::any_of(window.opened, is_exclusive);
  });
}

bool holds_window_lock() { return any_window(is_locked); }

bool holds_lock_with_handler() {
  return any_window(
      [](const rma::Window& window) { return is_locked(window) && !ends_job(window.errhandler); });
}

bool ends_job(const ErrhandlerSlot& slot) {
  MPI_Errhandler handler = slot.get();
  const bool ends = handler == MPI_ERRORS_ARE_FATAL || handler == MPI_ERRORS_ABORT;
  api::Errhandler_free(&handler);
  return ends;
}

void refuse_if_replaced() {
  const port::Entry entry;
  port::poll();
  rma::windows.for_each(confirm_locks);
  refuse_if_known_replaced();
}

void refuse_if_known_replaced() {
  port::poll();
  rma::windows.for_each(refuse_failed_locks);
  if (port::expelled()) {
    throw Error(MPIX_ERR_UNREACHABLE, "an expelled machine may not change files");
  }
}

}  // namespace tidelock::mpi::file
