// Each rank runs MPI in a second thread. Rank 1's execs `sleep 12` while it holds a lock on rank 0.
// Rank 0 must get that lock within 5 s. mpiexec -n 2. With "control" the first thread does it all.
#include <mpi-ext.h>
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static int ok = 1;

static void* run(void* unused) {
  int rank, level;
  long* base;
  MPI_Win win;
  MPI_Init_thread(NULL, NULL, MPI_THREAD_FUNNELED, &level);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (rank == 1) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win), MPI_Win_flush(0, win);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) execlp("sleep", "sleep", "12", (char*)NULL);
  const double start = MPI_Wtime();
  if (MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win) == MPI_SUCCESS) MPI_Win_unlock(0, win);
  const double waited = MPI_Wtime() - start;
  printf("RESULT name=exec_by_mpi_thread ok=%d waited=%.1f\n", ok = waited < 5, waited);
  MPI_Finalize();
  return unused;
}

int main(int argc, char** argv) {
  pthread_t thread;
  if (strcmp(argv[argc - 1], "control") == 0) return run(NULL), !ok;
  pthread_create(&thread, NULL, run, NULL);
  pthread_join(thread, NULL);
  return !ok;
}
