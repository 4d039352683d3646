// A library that was built for another MPI brings that MPI along, and passes us its handles.
#pragma once

#include <string>

namespace tidelock::mpi {

// What to add to the message of a fatal error. Empty unless another MPI is loaded.
std::string note_on_other_mpi();

}  // namespace tidelock::mpi
