// Writes out what the program has buffered, for a process that may end without exit().
#pragma once

namespace tidelock::mpi::port {

// Flushes C's streams, C++'s standard streams, Python's files, Fortran's units, and the files of
// netCDF and HDF5. It comes before each save and result, since the work that those stand for is
// never done again. Other threads may enter the library meanwhile.
void flush_output();
// The same, but Fortran's units are closed. Then it calls `leave`, perhaps from a signal handler.
// That must end the process.
[[noreturn]] void flush_output_and(void (*leave)());

}  // namespace tidelock::mpi::port
