#include "mpi/port/threads.hpp"

#include <mutex>

#include "mpi/port/listeners.hpp"
#include "mpi/port/port.hpp"

namespace tidelock::mpi::port {
namespace {

std::mutex library;
[[gnu::tls_model("initial-exec")]] thread_local int depth = 0;
[[gnu::tls_model("initial-exec")]] thread_local bool is_first_caller = false;
bool several_callers = false;

}  // namespace

void enable_threads() { Entry::threaded = is_first_caller = true; }

bool has_several_callers() { return several_callers; }

void Entry::enter() {
  if (depth++ == 0) library.lock();
  if (!is_first_caller) several_callers = true;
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
  library.lock();
  depth = depth_;
}

// The code's own calls must not end at a safe point on behalf of the call that runs it.
Callout::Callout() { awaits_safe_point = false; }
Callout::~Callout() { awaits_safe_point = Entry::threaded; }

}  // namespace tidelock::mpi::port
