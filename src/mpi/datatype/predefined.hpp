// The datatypes that mpi.h names.
#pragma once

namespace tidelock::mpi {

// Called once, by MPI_Init.
void define_predefined_types();

}  // namespace tidelock::mpi
