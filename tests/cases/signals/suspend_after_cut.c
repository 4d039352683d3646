/* For suspend_after_cut.sh: ranks put to each other in turn until the file "end" appears. A rank
 * that can reach nobody gives up. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int me, n, *base, failures = 0;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_size(MPI_COMM_WORLD, &n);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(sizeof me, sizeof me, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  for (int i = 0; access("end", F_OK); i++) {
    int to = (me + 1 + i % (n - 1)) % n, error = MPI_Win_lock(MPI_LOCK_SHARED, to, 0, win);
    if (!error) {
      MPI_Put(&me, 1, MPI_INT, to, 0, 1, MPI_INT, win);
      error = MPI_Win_unlock(to, win);
    }
    failures = error ? failures + 1 : 0;
    if (failures == 100) exit(0);
    if (me == 0 && i == n) fclose(fopen("running", "w"));
    usleep(20000);
  }
  printf("rank %d finished\n", me);
  MPI_Finalize();
  return 0;
}
