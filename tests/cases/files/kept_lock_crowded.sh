#!/usr/bin/env bash
# Five ranks' nonblocking writes in atomic mode wait for a lock that rank 0 keeps. Each of 20 such
# writes must be refused within 5 s. "control" has one waiter.
. "$(dirname "$0")/../lib/common.sh"
cat > model.c <<'END'
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  int rank, refusals = 0;
  MPI_File file;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_File_open(MPI_COMM_WORLD, "field", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_atomicity(file, 1);
  if (rank == 0 && lockf(open("field", O_RDWR), F_LOCK, 0)) return 2;
  for (int round = 0; round < 20; ++round) {
    MPI_Request write;
    MPI_Barrier(MPI_COMM_WORLD);
    alarm(5);
    MPI_File_iwrite_at_all(file, rank, "x", 1, MPI_CHAR, &write);
    refusals += MPI_Wait(&write, MPI_STATUS_IGNORE) == MPI_ERR_FILE_IN_USE;
  }
  if (rank == 1) printf("%d\n", refusals);
  return MPI_Finalize();
}
END
"$BIN/mpicc" model.c -o model || exit 2
expect 20 "$(LIMIT=120 job -n $((control ? 2 : 6)) ./model < /dev/null)"
