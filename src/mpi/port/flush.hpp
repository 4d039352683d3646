// Writes out what the program has buffered, for a process that is about to end without exit().
#pragma once

namespace tidelock::mpi::port {

// Flushes C's streams, Fortran's units, C++'s static streams and Python's files. If one of them
// blocks for good, it calls `leave` from a signal handler. That must end the process.
void flush_all_output(void (*leave)());

// For a fatal error. Does not return if that is in an exit handler that flush_all_output() runs.
void skip_exit_handler_if_flushing();

}  // namespace tidelock::mpi::port
