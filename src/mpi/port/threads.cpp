#include "mpi/port/threads.hpp"

#include <mutex>

#include "mpi/port/port.hpp"

namespace tidelock::mpi::port {
namespace {

std::mutex library;
[[gnu::tls_model("initial-exec")]] thread_local int depth = 0;

}  // namespace

void enable_threads() { Entry::threaded = true; }

void Entry::enter() {
  if (depth++ == 0) library.lock();
}

void Entry::leave() {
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

}  // namespace tidelock::mpi::port
