/* For the scripts here: one_pair SECONDS TARGET. Once the file "go" is there, the
   last rank keeps locking that target. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char** argv) {
  int me, n, *base, errors = 0, to = atoi(argv[2]);
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_size(MPI_COMM_WORLD, &n);
  MPI_Win_allocate(sizeof(int), 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (me == n - 1) {
    puts("ready");
    while (access("go", F_OK)) usleep(1000);
    double start = MPI_Wtime(), longest = 0;
    for (double before = start; before - start < atof(argv[1]); before = MPI_Wtime()) {
      errors += MPI_Win_lock(MPI_LOCK_SHARED, to, 0, win) ||
                MPI_Put(&me, 1, MPI_INT, to, 0, 1, MPI_INT, win) | MPI_Win_unlock(to, win);
      if (MPI_Wtime() - before > longest) longest = MPI_Wtime() - before;
      usleep(20000);
    }
    printf("errors=%d longest=%.0f\n", errors, longest);
  }
  MPI_Finalize();
  return 0;
}
