// What a worker asks of the kernel's scheduler, for the calling thread.
#pragma once

namespace tidelock::engine {

// From Linux 6.12, a thread with short slices takes the core at once when it wakes. It also gives
// way less when it yields, so it should not keep them while it polls.
void use_short_slices(bool wanted);

}  // namespace tidelock::engine
