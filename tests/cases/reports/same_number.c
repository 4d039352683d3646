// mpiexec -n 3. Each rank has a window on a System V segment of its own. With "apart", each is in
// an IPC namespace of its own, as under a container for each rank, so all segments have the id 0.
// Rank 2 dies with a put unflushed. Its range must have flags 0.
#define _GNU_SOURCE
#include <mpi-ext.h>
#include <mpi.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/shm.h>

int main(int argc, char** argv) {
  if (argc > 1 && !strcmp(argv[1], "apart") && unshare(CLONE_NEWIPC)) return 2;
  int rank, reports = 0, flags = -1, flag = 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  const int id = shmget(IPC_PRIVATE, 4096, 0600);
  long *field = shmat(id, NULL, 0), one = 1, seen;
  shmctl(id, IPC_RMID, NULL);
  MPI_Win win;
  MPI_Win_create(field, 4096, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 2) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPI_Put(&one, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
    MPI_Get(&seen, 1, MPI_LONG, 0, 9, 1, MPI_LONG, win);
    MPI_Win_flush_local(0, win);
    raise(SIGKILL);
  }
  MPIX_Comm_agree(MPI_COMM_WORLD, &flag);
  if (rank == 1) {
    MPI_Aint at, bytes;
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPIX_Win_reclaim_count(win, 0, &reports);
    MPIX_Win_reclaim_ranges(win, 0, 0, 1, &at, &bytes, &flags);
    MPI_Win_unlock(0, win);
    printf("RESULT name=same_number ok=%d id=%d reports=%d flags=%d\n", flags == 0, id, reports,
           flags);
  }
  MPI_Win_free(&win);
  MPI_Finalize();
  return 0;
}
