#include "mpi/rma/overlap.hpp"

#include "mpi/rma/grants.hpp"

namespace tidelock::mpi::rma {
namespace {

bool is_another_threads(const Access& access) {
  return port::Entry::threaded && !access.is_callers();
}

bool may_hold_lock(const protocol::OriginEpoch& epoch) {
  return epoch.locks() && !epoch.is_leaving() && !epoch.failed();
}

}  // namespace

// A wait for a request cannot be checked, so its epoch keeps the usual wait for the grant.
void let_overlap(Access& access) {
  if (port::threads_take_turns) return;  // every lock has waited for its grant
  access.overlaps = true;
  if (!access.has_requests()) ungranted_epoch = 0;
}

void check_may_await(const Access& access) {
  if (!access.overlaps) return;
  windows.for_each([&](MPI_Win, const Window& window) {
    for (const Access* later : window.opened) {
      if (later->id() > access.id() && may_hold_lock(later->epoch) && !is_another_threads(*later)) {
        throw Error(MPI_ERR_RMA_SYNC,
                    "a wait for the independent epoch on rank {} could deadlock: first unlock rank "
                    "{}, which was locked later, or call MPIX_Win_unlock_begin for it",
                    access.target, later->target);
      }
    }
  });
}

void check_may_await_all(const Window& window) {
  for (const Access* access : window.opened) {
    if (is_another_threads(*access)) {
      throw Error(MPI_ERR_RMA_SYNC, "the independent epoch on rank {} belongs to another thread",
                  access->target);
    }
    check_may_await(*access);
  }
}

}  // namespace tidelock::mpi::rma
