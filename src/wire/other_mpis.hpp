// Another MPI library that finds no launcher of its own runs as a job of one rank, and says
// nothing. These settings make its MPI_Init fail instead. Ours removes them.
#pragma once

namespace tidelock::wire {

// MPICH and the MPIs derived from it greet their launcher on this descriptor.
inline constexpr const char* kMpichVariable = "PMI_FD";
// Open MPI stops with a message that quotes the value, since it has no component of that name.
inline constexpr const char* kOpenMpiVariable = "OMPI_MCA_pml";
inline constexpr const char* kOpenMpiValue = "this_is_Open_MPI__rebuild_with_Tidelocks_mpicc";

}  // namespace tidelock::wire
