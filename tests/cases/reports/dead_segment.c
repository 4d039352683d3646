// A dead owner of a window from MPI_Win_allocate_shared whose memory is all rank 0's, the usual
// layout. -n 3, one machine. Default: rank 0 dies half way through an update under the exclusive
// lock, while rank 1 waits in MPI_Win_lock_all. control: rank 2 does so instead. live: rank 2 holds
// the exclusive lock and lives on, and the idle rank 0 dies (live control: nobody dies).
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int rank, control = 0, live = 0, unit, ok = 1, state;
  for (int i = 1; i < argc; i++)
    control |= !strcmp(argv[i], "control"), live |= !strcmp(argv[i], "live");
  volatile long* table;  // the two words are always equal
  MPI_Aint size;
  MPI_Win w;
  MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate_shared(rank ? 0 : 16, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &table, &w);
  MPI_Win_set_errhandler(w, MPI_ERRORS_RETURN), MPI_Win_shared_query(w, 0, &size, &unit, &table);
  const int holder = control || live ? 2 : 0, victim = !live ? holder : control ? -1 : 0;
  if (rank == holder) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, w), table[1] = 0, table[0] = 1;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == victim) usleep(300000), raise(SIGKILL);
  if (rank == holder) sleep(2), table[1] = 1, MPI_Win_unlock(0, w);
  if (rank == 1) {
    long a = 0, b = 0;
    int error = MPI_Win_lock_all(0, w);
    if (!error)
      error |= MPI_Win_sync(w), a = table[0], b = table[1], error |= MPI_Win_flush_all(w),
                                error |= MPI_Win_unlock_all(w);
    ok = error || a == b;
    printf("RESULT name=dead_segment ok=%d error=%d read=%ld,%ld\n", ok, error, a, b);
  }
  MPIX_Comm_rank_state(MPI_COMM_WORLD, 0, &state);
  MPI_Win_free(&w), MPI_Finalize();
  return !ok;
}
