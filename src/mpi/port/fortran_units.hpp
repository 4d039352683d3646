// The units that a Fortran program has not closed. The library is linked with no Fortran runtime.
#pragma once

namespace tidelock::mpi::port {

// Writes out their whole records. It waits for any statement that is under way on a written file.
void flush_fortran_units();
// For an end that skips exit(). It waits for nothing, and no file can be opened afterwards.
void close_fortran_units();

}  // namespace tidelock::mpi::port
