// The deputy is a thread that keeps long transfers going while the program makes no MPI call.
//
// It works only between calls, and under the library's lock. It takes the frames of transfers, and
// stops at any other input until the program's next call. So a rank still hears of failures, and
// runs the program's own code, only inside calls. journal/deputy.md has the reasons.
#pragma once

#include <atomic>

namespace tidelock::mpi::port::deputy {

// For a call that begins a long transfer. The deputy works for as long as `is_needed()`.
void hire(bool (*is_needed)());
// For a call that fails, since the program may now unwind past its buffers.
void dismiss();

// The rest is for the port.
[[gnu::tls_model("initial-exec")]] inline thread_local bool is_this_thread = false;
inline std::atomic<bool> has_thread = false;

// For the deputy, which has touched memory that the program has unmapped, perhaps on its way to
// exit() or MPI_Abort. The fault is left to the next call that takes input, as without a deputy.
[[noreturn]] void halt();
inline bool has_halted = false;

// With the library's lock, once no thread is in a call. Returns whether it is still needed.
bool take_over();

}  // namespace tidelock::mpi::port::deputy
