// The parts of the library to which the port hands its input.
#pragma once

#include "mpi/port/channel.hpp"

namespace tidelock::mpi::port {

struct Listeners {
  Listener* messages = nullptr;
  WindowListener* windows = nullptr;
  void (*checkpoints)(const wire::Record& result) = nullptr;
  void (*canvasses)(const wire::Record& question) = nullptr;
  void (*delegations)() = nullptr;
  bool (*has_unreceived)() = nullptr;  // messages
};

inline Listeners listeners;
inline std::atomic<bool> has_taken_delegations = false;

// Makes the copies that others have asked of this rank. It handles no input, and barely waits.
[[gnu::always_inline]] inline void serve_delegations() {
  if (channel.mailbox->delegations.need_owner() && listeners.delegations != nullptr) [[unlikely]] {
    has_taken_delegations.store(true, std::memory_order_relaxed);
    listeners.delegations();
  }
}

// Spreads news that this rank made itself: now, or at the end of the batch that is being handled.
void news_made_here();

// For the deputy. The first returns false if it has met input that it must leave. The second has no
// lock, and returns once there may be some beyond that place in the inbox.
bool take_transfers();
void await_transfers(std::uint64_t read);

// Nothing can wait for input while a listener is being told of some.
bool is_handling_input();

}  // namespace tidelock::mpi::port
