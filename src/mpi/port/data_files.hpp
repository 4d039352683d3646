// The files that netCDF and HDF5 have open, whose records lie in those libraries' own buffers.
#pragma once

namespace tidelock::mpi::port {

// Flushes each for which that is safe, and changes nothing that the program can see.
void flush_data_files();

}  // namespace tidelock::mpi::port
