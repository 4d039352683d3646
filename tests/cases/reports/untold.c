// 3 machines of 64. Machine 0 streams to machine 1 for 8 s. Its last rank locks a rank on machine
// 2, and is stopped for 40 s.
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int c, char** v) {
  MPI_Init(&c, &v);
  int r;
  MPI_Comm_rank(MPI_COMM_WORLD, &r);
  int bulk = atoi(v[1]);
  size_t N = 1 << 18;
  double *w, *b = calloc(N, 8);
  MPI_Win W;
  MPI_Win_allocate(N * 8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &w, &W);
  MPI_Win_set_errhandler(W, MPI_ERRORS_RETURN);
  if (r == 62) {
    FILE* f = fopen(v[2], "w");
    fprintf(f, "%d", getpid());
    fclose(f);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 126, 0, W);
    MPI_Win_flush(126, W);
  }
  sleep(2);
  double t0 = MPI_Wtime();
  if (r < 62 && bulk)
    while (MPI_Wtime() - t0 < 8) {
      MPI_Win_lock(MPI_LOCK_EXCLUSIVE, r + 64, 0, W);
      for (int i = 0; i < 8; i++) MPI_Put(b, N, MPI_DOUBLE, r + 64, 0, N, MPI_DOUBLE, W);
      MPI_Win_unlock(r + 64, W);
    }
  if (r == 62) {
    sleep(2);
    MPI_Put(b, 1, MPI_DOUBLE, 126, 0, 1, MPI_DOUBLE, W);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 150, 0, W);
    MPI_Put(b, 1, MPI_DOUBLE, 150, 0, 1, MPI_DOUBLE, W);
    raise(SIGSTOP);
    MPI_Win_unlock(150, W);
    MPI_Win_unlock(126, W);
  }
  if (r == 151) {
    sleep(16);
    double a = MPI_Wtime();
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 150, 0, W);
    MPI_Put(b, 1, MPI_DOUBLE, 150, 0, 1, MPI_DOUBLE, W);
    int e = MPI_Win_unlock(150, W);
    a = MPI_Wtime() - a;
    printf("RESULT name=untold ok=%d err=%d waited=%.3fs\n", a < 5, e, a);
    fflush(stdout);
  }
  if (r == 152) {
    sleep(42);
    int pid = 0;
    FILE* f = fopen(v[2], "r");
    if (fscanf(f, "%d", &pid) == 1 && pid > 1) kill(pid, SIGCONT);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Win_free(&W);
  MPI_Finalize();
}
