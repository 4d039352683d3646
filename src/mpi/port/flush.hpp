// Writes out what the program has buffered, for a process that is about to end without exit().
#pragma once

namespace tidelock::mpi::port {

// Flushes C's streams, C++'s standard streams and Python's files, and closes Fortran's units. Then
// it calls `leave`, perhaps from a signal handler. That must end the process.
[[noreturn]] void flush_output_and(void (*leave)());

}  // namespace tidelock::mpi::port
