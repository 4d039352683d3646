// What a worker asks of the kernel's scheduler, for the calling thread.
#pragma once

#include <cstdint>

namespace tidelock::engine {

// From Linux 6.12, a thread with short slices is the first to run when it wakes. It also gives way
// less when it yields, so it should not keep them while it polls.
enum class Precedence : std::uint8_t {
  kNone,
  kNext,  // once the thread that has the core waits, or has used up its slice
  kAtOnce,
};

void ask_for(Precedence precedence);

}  // namespace tidelock::engine
