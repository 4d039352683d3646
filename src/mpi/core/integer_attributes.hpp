// How the Fortran library sets and reads attributes. Fortran's are integers, and C must see the
// address of such an integer, so the attribute that holds one keeps it in a box.
#pragma once

#include <mpi.h>

#pragma GCC visibility push(default)
extern "C" {

// A value for this thread's next MPI_*_set_attr, or for a copy callback to return.
void* tidelock_attribute_from_integer(MPI_Aint integer);
// The integer in a box, or else the address that C stored.
MPI_Aint tidelock_attribute_to_integer(void* value);
}
#pragma GCC visibility pop
