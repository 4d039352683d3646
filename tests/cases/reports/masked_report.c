// A rank is told of a report before any of its operations applies. -n 3, on one machine or three.
// Rank 2 dies half way through an update of rank 1. Rank 0 reads both neighbours under
// MPI_Win_lock_all, as a halo code does, and after an error redoes the epoch without the failed
// ranks. control: it reads rank 1 first. flush: it uses MPI_Win_flush_all.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank, control = 0, flush = 0, state = 0, told = 0, error = 1, skip = 0, tries = 0, count = -1;
  long *base, one = 1, got[3][2] = {{0}};
  MPI_Win w;
  for (int i = 1; i < argc; i++)
    control |= !strcmp(argv[i], "control"), flush |= !strcmp(argv[i], "flush");
  MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(16, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &w),
      base[0] = base[1] = 0;  // the two words are always equal
  MPI_Win_set_errhandler(w, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 2) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, w), MPI_Put(&one, 1, MPI_LONG, 1, 0, 1, MPI_LONG, w),
        MPI_Win_flush_local(1, w);
    raise(SIGKILL);
  }
  if (rank == 0) {
    while (state != MPIX_RANK_FAILED)
      usleep(10000), MPIX_Comm_rank_state(MPI_COMM_WORLD, 2, &state);
#define SEE(call)                                             \
  ({                                                          \
    int e_ = call;                                            \
    told |= e_ == MPIX_ERR_LOCK_RECLAIMED;                    \
    if (e_) printf("try %d: %s gave %d\n", tries, #call, e_); \
    e_;                                                       \
  })
    for (; error && !told && tries < 5; tries++) {
      error = SEE(MPI_Win_lock_all(0, w));
      for (int i = 0; i < 2; i++) {
        int t = control ? 1 + i : 2 - i;
        if (t != 2 || !skip) error |= SEE(MPI_Get(got[t], 2, MPI_LONG, t, 0, 2, MPI_LONG, w));
      }
      if (flush) error |= SEE(MPI_Win_flush_all(w));
      error |= SEE(MPI_Win_unlock_all(w));
      MPI_Group failed;
      MPIX_Win_get_failed(w, &failed), MPI_Group_size(failed, &skip), MPI_Group_free(&failed);
    }
    MPIX_Win_reclaim_count(w, 1, &count);
    printf(
        "RESULT name=masked_report ok=%d told=%d last_epoch_error=%d read=%ld,%ld "
        "open_reports=%d\n",
        told, told, error, got[1][0], got[1][1], count);
  }
  MPI_Win_free(&w), MPI_Finalize();
  return rank == 0 && !told;
}
