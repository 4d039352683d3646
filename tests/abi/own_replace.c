// A program may define an MPIX_Comm_replace with two parameters, and still call the library's.
#include <mpi-ext.h>

#include "harness/check.h"

static int MPIX_Comm_replace(MPI_Comm comm, MPI_Comm* newcomm) {
  return MPIX_Comm_replace(comm, MPI_COMM_WORLD, newcomm);
}

int main(void) {
  MPI_Comm whole = MPI_COMM_NULL;
  char command[MPI_MAX_INFO_VAL] = "";
  int found = 0;
  CHECK_MPI(MPI_Init(NULL, NULL));
  CHECK_MPI(MPIX_Comm_replace(MPI_COMM_WORLD, &whole));
  CHECK(whole != MPI_COMM_NULL);
  // Such a program finds out here what to spawn.
  CHECK_MPI(MPI_Info_get(MPI_INFO_ENV, "command", MPI_MAX_INFO_VAL - 1, command, &found));
  puts(command);
  return MPI_Finalize();
}
