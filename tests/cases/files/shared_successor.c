// mpiexec -n 3 --machines 3. An exclusive holder is paused inside MPI_File_write_at, and loses the
// lock. With "write" the next holder's lock is shared, and its record must stay. With "read"
// it has a lock_all, and must read the same twice. "control" makes its lock exclusive.
// With "reversed" the paused holder's lock is shared, and the next is exclusive.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>

#include "stop_in_write.h"

int main(int argc, char** argv) {
  const int control = strcmp(argv[argc - 1], "control") == 0;
  const int reads = argc > 1 && strcmp(argv[1], "read") == 0, all = reads && !control;
  const int reversed = argc > 1 && strcmp(argv[1], "reversed") == 0;
  int rank, sleeper = getpid(), *base, ok = 1, reports;
  MPI_Win win;
  MPI_File file;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Bcast(&sleeper, 1, MPI_INT, 1, MPI_COMM_WORLD);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_File_open(MPI_COMM_WORLD, "record",
                MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &file);
  MPI_File_set_size(file, 4);
  if (rank == 1) {
    MPI_Win_lock(reversed && !control ? MPI_LOCK_SHARED : MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPI_Win_flush(0, win);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) {
    stop_in_next_write = 1;
    MPI_File_write_at(file, 0, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
    MPI_Win_unlock(0, win);
    MPI_Send(0, 0, MPI_INT, 2, 0, MPI_COMM_WORLD);
  } else if (rank == 2) {
    int first = rank, second = -1;
    // This epoch waits for the reclaim, so that the next is granted at once.
    MPI_Win_lock(reversed ? MPI_LOCK_EXCLUSIVE : MPI_LOCK_SHARED, 0, 0, win);
    MPIX_Win_reclaim_count(win, 0, &reports);
    MPI_Win_unlock(0, win);
    all ? MPI_Win_lock_all(0, win)
        : MPI_Win_lock(control || reversed ? MPI_LOCK_EXCLUSIVE : MPI_LOCK_SHARED, 0, 0, win);
    MPI_Get(&second, 1, MPI_INT, 0, 0, 1, MPI_INT, win);
    MPI_Win_flush(0, win);
    const int error = reads ? MPI_File_read_at(file, 0, &first, 1, MPI_INT, MPI_STATUS_IGNORE)
                            : MPI_File_write_at(file, 0, &first, 1, MPI_INT, MPI_STATUS_IGNORE);
    kill(sleeper, SIGCONT);
    MPI_Recv(0, 0, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_File_read_at(file, 0, &second, 1, MPI_INT, MPI_STATUS_IGNORE);
    const int unlocked = all ? MPI_Win_unlock_all(win) : MPI_Win_unlock(0, win);
    ok = error != MPI_SUCCESS || first == second;
    printf(
        "RESULT name=shared_successor ok=%d reports=%d refused=%d unlock=%d first=%d second=%d\n",
        ok, reports, error != MPI_SUCCESS, unlocked, first, second);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_File_close(&file);
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
