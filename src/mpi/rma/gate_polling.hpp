// Progress for calls that complete without waiting.
#pragma once

#include "mpi/port/listeners.hpp"
#include "mpi/rma/transfer.hpp"

namespace tidelock::mpi::rma {

[[gnu::always_inline]] inline void hear_engine() {
  port::serve_delegations();
  if (port::channel.inbox.refresh()) port::poll();
}

// A call that a gate completes never waits, and a program may repeat it until some value changes.
// So it hears the engine's news, and now and then attends to messages. If it has been reading, it
// then also lets others have the core, and the library.
[[gnu::always_inline]] inline void poll_for_gate() {
  constexpr unsigned kCallsPerPoll = 32;
  static unsigned calls = 0;
  if (++calls % kCallsPerPoll != 0) return hear_engine();
  std::exchange(read_in_gate, false) ? port::poll_politely() : void(port::poll());
}

// For a call that a program may repeat until its own window changes, but more often makes once. A
// yield to a worker that is awake costs as much as hundreds of such calls.
inline void poll_for_own_window() {
  constexpr unsigned kCallsPerYield = 64;
  static unsigned calls = 0;
  ++calls % kCallsPerYield == 0 ? port::poll_politely() : void(port::poll());
}

}  // namespace tidelock::mpi::rma
