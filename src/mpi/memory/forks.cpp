#include "mpi/memory/forks.hpp"

#include <pthread.h>
#include <sys/mman.h>

#include "mpi/memory/page_moves.hpp"
#include "mpi/port/channel.hpp"

namespace tidelock::mpi::memory {
namespace {

bool any_withheld = false;

// These describe the fork that is under way.
Snapshots snapshots;
bool snapshots_whole = true;
pid_t parent = 0;
std::atomic<bool> catching = false;  // on_fault() stands in for the program's action
struct sigaction programs_action {};

void restore_action() {
  if (catching.exchange(false)) sigaction(SIGSEGV, &programs_action, nullptr);
}

void furnish_child() {
  if (snapshots_whole && snapshots.install()) return;
  constexpr std::string_view kWhy = "tidelock: cannot copy the windows for a forked child\n";
  std::ignore = write(STDERR_FILENO, kWhy.data(), kWhy.size());
  _exit(EXIT_FAILURE);
}

// The C library and older fork handlers run in the child before in_child(), and their data may lie
// on a window's first or last page. A fault with any other cause recurs, for the program to see.
void on_fault(int /*signal*/) {
  if (getpid() != parent) furnish_child();
  restore_action();
}

void catch_early_faults() {
  struct sigaction action {};
  action.sa_handler = on_fault;
  action.sa_flags = SA_ONSTACK;
  sigaction(SIGSEGV, nullptr, &programs_action);
  parent = getpid();
  catching = true;
  sigaction(SIGSEGV, &action, nullptr);
  sigset_t faults;
  sigemptyset(&faults);
  sigaddset(&faults, SIGSEGV);
  pthread_sigmask(SIG_UNBLOCK, &faults, nullptr);
}

void before_fork() {
  page_move_lock.lock();
  snapshots_whole = true;
  if (!any_withheld) return;
  // Freeing this later would change the heap after its snapshot.
  static auto& space = *new std::optional<AddressSpace>;
  space = AddressSpace::survey(port::channel.arena);
  snapshots_whole = space && std::ranges::all_of(space->extents, [](const Extent& pages) {
                      return !pages.withheld || snapshots.add(port::channel.arena, pages);
                    });
  catch_early_faults();
}

void in_parent() {
  restore_action();
  snapshots.discard();
  page_move_lock.unlock();
}

void in_child() {
  furnish_child();
  restore_action();
  any_withheld = false;
  page_move_lock.unlock();
}

// At load, so that the snapshot follows the program's own handlers, and the child's come after it.
const bool forks_are_handled = pthread_atfork(before_fork, in_parent, in_child) == 0;

}  // namespace

void PageMoveLock::lock() {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  mutex_.lock();
  before_ = before;
}

void PageMoveLock::unlock() {
  const sigset_t before = before_;
  mutex_.unlock();
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

bool withhold_from_children(void* start, std::size_t bytes) {
  any_withheld = true;
  return forks_are_handled && madvise(start, bytes, MADV_DONTFORK) == 0;
}

}  // namespace tidelock::mpi::memory
