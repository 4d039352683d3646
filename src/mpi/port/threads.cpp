#include "mpi/port/threads.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <mutex>

#include "base/clock.hpp"
#include "base/mutex.hpp"
#include "mpi/port/listeners.hpp"
#include "mpi/port/port.hpp"
#include "mpi/port/python.hpp"

namespace tidelock::mpi::port {
namespace {

std::mutex library;
[[gnu::tls_model("initial-exec")]] thread_local int depth = 0;
std::atomic<bool> is_closed = false;
[[gnu::tls_model("initial-exec")]] thread_local bool has_closed = false;

// Most calls are far shorter than a sleep, or than moving the library's state to another core. So a
// waiter stays awake for a while, and looks seldom enough for the holder to make many calls.
void take_lock() {
  constexpr int kTries = 8;
  constexpr Time kBetweenTries = 2us;
  for (int tries = 0; tries < kTries; ++tries) {
    if (library.try_lock()) return;
    for (const Time end = read_clock() + kBetweenTries; read_clock() < end;) relax_core();
  }
  library.lock();
}

void lock_library() {
  take_lock();
  if (!is_closed.load(std::memory_order_relaxed) || has_closed) return;
  library.unlock();
  python::leave_interpreter();
  while (true) pause();
}

}  // namespace

void enable_threads() { Entry::threaded = true; }

void shut_out_other_threads() {
  is_closed = has_closed = true;
  if (Entry::threaded && std::exchange(depth, 0) > 0) library.unlock();
}

bool has_other_threads() {
  // The folder has two links, and one for each thread.
  struct stat tasks {};
  return Entry::threaded && (stat("/proc/self/task", &tasks) != 0 || tasks.st_nlink != 3);
}

void Entry::enter() {
  if (depth++ == 0) lock_library();
}

void await_safe_point() { awaits_safe_point = true; }

void Entry::leave() {
  if (depth == 1 && awaits_safe_point && listeners.messages != nullptr) {
    listeners.messages->on_safe_point();
    awaits_safe_point = false;
  }
  if (--depth == 0) library.unlock();
}

Absence::Absence() : depth_(Entry::threaded ? std::exchange(depth, 0) : 0) {
  if (depth_ > 0) library.unlock();
}

Absence::~Absence() {
  if (depth_ == 0) return;
  lock_library();
  depth = depth_;
}

// The code's own calls must not end at a safe point on behalf of the call that runs it.
Callout::Callout() { awaits_safe_point = false; }
Callout::~Callout() { awaits_safe_point = Entry::threaded; }

}  // namespace tidelock::mpi::port
