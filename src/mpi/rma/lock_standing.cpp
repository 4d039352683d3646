#include "mpi/rma/lock_standing.hpp"

#include "mpi/port/canvass.hpp"
#include "mpi/port/listeners.hpp"
#include "mpi/port/news.hpp"
#include "mpi/rma/window.hpp"

namespace tidelock::mpi::rma {

using Topic = port::Canvass::Topic;

void note_failed_unlock() {
  if (port::listeners.canvasses == nullptr) return;  // it has opened no file
  bool has_lock = false;
  windows.for_each([&](MPI_Win /*handle*/, const Window& window) {
    has_lock |= window.phase == Phase::kLocks || window.phase == Phase::kLockAll;
  });
  if (has_lock) return;
  port::Canvass(Topic::kHasNoLock).ask(port::my_rank());
  is_known_to_have_no_lock = true;
}

void note_new_lock() {
  port::Canvass news(Topic::kHasLock);
  port::wait_until([&] { return news.ask(port::my_rank()) != nullptr || port::expelled(); });
  is_known_to_have_no_lock = false;
}

void note_mirrored_window() { port::Canvass(Topic::kMayLoseElsewhere).ask(port::my_rank()); }

}  // namespace tidelock::mpi::rma
