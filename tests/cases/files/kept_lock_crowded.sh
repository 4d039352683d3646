#!/usr/bin/env bash
# Five ranks' nonblocking writes in atomic mode wait for a lock that rank 0 keeps. Each of three such
# writes must be refused within 5 s. With "range" the lock ends before the file does, and the ranks
# come one by one to write the same byte alone. So with "ofd", whose lock names no process. "control" has one waiter.
. "$(dirname "$0")/../lib/common.sh"
[[ ${options[0]} == ofd ]] && command=F_OFD_SETLK || command=F_SETLK
length=$((${#options[@]} * 8)) options=()
cat > model.c <<'END'
#define _GNU_SOURCE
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
  if (rank == 0 && fcntl(open("field", O_RDWR), COMMAND, &(struct flock){.l_type = F_WRLCK, .l_len = LENGTH})) return 2;
  for (int round = 0; round < 3; ++round) {
    MPI_Request write;
    MPI_Barrier(MPI_COMM_WORLD);
    if (LENGTH) usleep(50000 * rank);
    alarm(5);
    if (!LENGTH) MPI_File_iwrite_at_all(file, rank, "x", 1, MPI_CHAR, &write);
    refusals += MPI_ERR_FILE_IN_USE == (LENGTH ? MPI_File_write_at(file, 0, "x", 1, MPI_CHAR, MPI_STATUS_IGNORE)
                                               : MPI_Wait(&write, MPI_STATUS_IGNORE));
    alarm(0);
  }
  if (rank == 1) printf("%d\n", refusals);
  return MPI_Finalize();
}
END
"$BIN/mpicc" -DLENGTH=$length -DCOMMAND=$command model.c -o model || exit 2
expect 3 "$(job -n $((control ? 2 : 6)) ./model < /dev/null)"
