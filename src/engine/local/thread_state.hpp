// What /proc says of threads. None of this waits for their memory.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>

namespace tidelock::engine {

// Whether each thread of the process has been off that core, at some instant of this call.
bool has_left_core(pid_t process, std::uint32_t core);

// Whether every thread has given up its memory, as each does before its files.
bool is_exiting(pid_t process);

// The next instruction of the thread that has this stack pointer. Null if none shows it: one that
// could run shows nothing, and one in a signal handler shows another.
std::optional<std::uint64_t> instruction_of(pid_t process, std::uint64_t stack);

// Whether a thread of this process sleeps in a page fault, or otherwise waits for a disk.
bool waits_for_disk();

}  // namespace tidelock::engine
