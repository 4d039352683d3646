/* A main program for stations.h that erases a dead station's half row, and goes on. */
#include <mpi-ext.h>
#include <stdlib.h>
#include <sys/param.h>

#include "stations.h"

/* Zeroes what a lost holder wrote to its own row without acknowledgment. */
static int repair(void) {
  static const char zeros[sizeof(Row)];
  int error = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win), reports = 0;
  if (error != MPI_SUCCESS) return error;
  MPIX_Win_reclaim_count(win, 0, &reports);
  for (int report = 0; report < reports; report++) {
    int origin, cause, flags[8];
    MPI_Count ranges;
    MPI_Aint offsets[8], lengths[8];
    MPIX_Win_reclaim_info(win, 0, report, &origin, &cause, &ranges);
    error = MPIX_Win_reclaim_ranges(win, 0, report, 8, offsets, lengths, flags);
    if (error != MPI_SUCCESS) {
      MPI_Win_unlock(0, win);
      return error;
    }
    if (ranges > 8) abort(); /* an epoch of this program writes few ranges */
    for (int i = 0; i < ranges; i++) {
      if (flags[i] != 0) continue; /* perhaps saved, or written again since */
      MPI_Aint row = origin * sizeof(Row), from = MAX(offsets[i], row);
      int bytes = MIN(offsets[i] + lengths[i], row + (MPI_Aint)sizeof(Row)) - from;
      if (bytes <= 0) continue; /* a counter or a sum also holds what others have saved */
      printf("erasing %d bytes from rank %d\n", bytes, origin);
      MPI_Put(zeros, bytes, MPI_BYTE, 0, from, bytes, MPI_BYTE, win);
    }
  }
  MPIX_Win_repaired(win, 0);
  return MPI_Win_unlock(0, win);
}

static void epoch(void (*body)(void)) {
  for (int silences = 0;;) {
    int error = MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    if (error == MPI_SUCCESS) {
      body();
      error = MPI_Win_unlock(0, win);
    }
    if (error == MPI_SUCCESS) return;
    while (error == MPIX_ERR_LOCK_RECLAIMED || error == MPIX_ERR_LOCK_LOST) error = repair();
    if (error == MPIX_ERR_UNREACHABLE && ++silences < 60)
      sleep(1); /* longer than --expel-after */
    else if (error != MPI_SUCCESS)
      MPI_Abort(MPI_COMM_WORLD, 1); /* the table is lost or cut off */
  }
}

int main(int argc, char** argv) {
  start(argc, argv);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  if (rank != 0) epoch(post_row);
  int flag = 1;
  if (MPIX_Comm_agree(MPI_COMM_WORLD, &flag) == MPIX_ERR_UNREACHABLE) MPI_Abort(MPI_COMM_WORLD, 1);
  if (rank == 0) epoch(print_mean);
  int state;
  MPIX_Comm_agree(MPI_COMM_WORLD, &flag);
  MPIX_Comm_rank_state(MPI_COMM_WORLD, 0, &state);
  if (state == MPIX_RANK_FAILED) MPI_Abort(MPI_COMM_WORLD, 1); /* perhaps before it printed */
  MPI_Win_free(&win);
  return MPI_Finalize();
}
