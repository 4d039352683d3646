// mpiexec -n 2. Rank 1 is paused while it writes bytes 0-3 under a window's lock. Rank 0, under a
// shared lock on another window, reads bytes 4096-4099 collectively, and fails. `control` reads
// alone.
#include <mpi.h>
#include <stdio.h>
#include <string.h>

#include "stop_in_write.h"

int main(int argc, char** argv) {
  const int control = strcmp(argv[argc - 1], "control") == 0;
  int rank, sleeper = getpid(), *base, value = 7, ok = 1;
  MPI_Win own;
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Bcast(&sleeper, 1, MPI_INT, 1, MPI_COMM_WORLD);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_SELF, &base, &own);
  MPI_File_open(MPI_COMM_SELF, "members", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  if (rank == 0) MPI_File_write_at(file, 4096, &value, 1, MPI_INT, MPI_STATUS_IGNORE);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, own);
    stop_in_next_write = 1;
    MPI_File_write_at(file, 0, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
    MPI_Win_unlock(0, own);
  } else {
    while (!is_stopped(sleeper)) usleep(1000);
    value = 0;
    MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, own);
    const double start = MPI_Wtime();
    const int code = (control ? MPI_File_read_at : MPI_File_read_at_all)(
        file, 4096, &value, 1, MPI_INT, MPI_STATUS_IGNORE);
    ok = code == MPI_SUCCESS && value == 7;
    printf("RESULT name=unrelated_read ok=%d seconds=%.1f\n", ok, MPI_Wtime() - start);
    MPI_Win_unlock(0, own);
    kill(sleeper, SIGCONT);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_File_close(&file);
  if (rank == 0) MPI_File_delete("members", MPI_INFO_NULL);
  MPI_Win_free(&own);
  MPI_Finalize();
  return !ok;
}
