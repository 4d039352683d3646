#include "mpi/port/threads.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <mutex>

#include "base/clock.hpp"
#include "base/mutex.hpp"
#include "mpi/port/deputy.hpp"
#include "mpi/port/listeners.hpp"
#include "mpi/port/port.hpp"
#include "mpi/port/python.hpp"

namespace tidelock::mpi::port {
namespace {

std::mutex library;
std::atomic<int> blocked_at_lock = 0;
int calls_under_way = 0;  // that are counted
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
  ++blocked_at_lock;
  library.lock();
  --blocked_at_lock;
}

void lock_library() {
  take_lock();
  if (!is_closed.load(std::memory_order_relaxed) || has_closed) return;
  library.unlock();
  python::leave_interpreter();
  while (true) pause();
}

}  // namespace

void enable_threads() { Entry::are_counted = Entry::threaded = true; }

void shut_out_other_threads() {
  is_closed = has_closed = true;
  if (Entry::threaded && std::exchange(Entry::is_inside, false)) library.unlock();
}

bool has_other_threads() {
  // The folder has two links, and one for each thread.
  struct stat tasks {};
  return Entry::threaded &&
         (stat("/proc/self/task", &tasks) != 0 || tasks.st_nlink != (deputy::has_thread ? 4 : 3));
}

void Entry::enter() {
  lock_library();
  ++calls_under_way;
  is_counted = true;
  if (!threaded) library.unlock();
}

void Entry::count_calls() {
  if (threaded || !is_inside) return;
  if (!is_counted) enter();
  are_counted = true;  // also if the count ended while this call was entering
}

void await_safe_point() { awaits_safe_point = true; }

void Entry::leave() {
  if (!threaded) {
    lock_library();
  } else if (awaits_safe_point && listeners.messages != nullptr) {
    listeners.messages->on_safe_point();
    awaits_safe_point = false;
  }
  is_counted = false;
  // Once the count has ended, another thread may be in a call that it leaves out.
  if (--calls_under_way == 0 && are_counted && !deputy::take_over() && !threaded)
    are_counted = false;
  library.unlock();
}

BetweenCalls::BetweenCalls() : has_lock_(blocked_at_lock == 0 && library.try_lock()) {}

BetweenCalls::operator bool() const {
  return has_lock_ && calls_under_way == 0 && Entry::are_counted;
}

void BetweenCalls::end() {
  if (std::exchange(has_lock_, false)) library.unlock();
}

Absence::Absence() : had_lock_(Entry::threaded && std::exchange(Entry::is_inside, false)) {
  if (had_lock_) library.unlock();
}

Absence::~Absence() {
  if (!had_lock_) return;
  lock_library();
  Entry::is_inside = true;
  Entry::is_counted = Entry::threaded;  // a call within this one has cleared it
}

// The code's own calls must not end at a safe point on behalf of the call that runs it.
Callout::Callout() { awaits_safe_point = false; }
Callout::~Callout() { awaits_safe_point = Entry::threaded; }

}  // namespace tidelock::mpi::port
