// The Fortran library sets these as it is loaded. They are here so that C needs no other library.
#include <mpi.h>

// NOLINTBEGIN(readability-identifier-naming)
MPI_Fint* MPI_F_STATUS_IGNORE = nullptr;
MPI_Fint* MPI_F_STATUSES_IGNORE = nullptr;
MPI_F08_status* MPI_F08_STATUS_IGNORE = nullptr;
MPI_F08_status* MPI_F08_STATUSES_IGNORE = nullptr;
// NOLINTEND(readability-identifier-naming)
