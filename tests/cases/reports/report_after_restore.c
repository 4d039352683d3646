// Rank 3's unlock at rank 6 gets no answer, so all roll back. The restore must leave no report.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Comm world = MPI_COMM_WORLD;
  MPI_Win win;
  MPI_Count step;
  long *cell, one = 1, two = 2;
  int rank, reports = -1, flags = -1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(world, &rank);
  MPI_Win_allocate(16, 8, MPI_INFO_NULL, world, &cell, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  cell[0] = cell[1] = 7;
  MPIX_Win_checkpoint(win, "model", 1);
  if (rank == 3) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 6, 0, win);
    MPI_Put(&one, 1, MPI_LONG, 6, 0, 1, MPI_LONG, win);
    MPI_Win_flush(6, win);
    usleep(200000), fclose(fopen("ready", "w"));
    while (access("go", F_OK)) usleep(5000);
    MPI_Put(&two, 1, MPI_LONG, 6, 1, 1, MPI_LONG, win);
    printf("unlock: %s\n", MPI_Win_unlock(6, win) ? "failed" : "succeeded");
    fclose(fopen("unlocked", "w"));
  }
  int restored = MPIX_Win_restore(win, "model", &step);
  sleep(2), usleep(500000);
  if (rank == 6) {
    MPI_Aint offset, length;
    MPIX_Win_reclaim_count(win, 6, &reports);
    if (reports > 0) MPIX_Win_reclaim_ranges(win, 6, 0, 1, &offset, &length, &flags);
  }
  int saved = MPIX_Win_checkpoint(win, "model", 2);
  if (rank == 6)
    printf("restore=%d cell=%ld reports=%d flags=%d save=%s\n", restored, cell[1], reports, flags,
           saved == MPIX_ERR_LOCK_RECLAIMED ? "LOCK_RECLAIMED"
           : saved                          ? "error"
                                            : "0");
  MPI_Win_free(&win);
  return MPI_Finalize();
}
