// Rank 1 ends the job in the way that the argument names, while the others wait for it.
#include <mpi.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>

static void* lock_stream(void* stream) {
  flockfile(stream);
  return NULL;
}

static void lose_a_streams_lock(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, lock_stream, stdin);
  pthread_join(thread, NULL);
}

int main(int argc, char** argv) {
  int rank;
  MPI_Datatype type;
  if (argc != 2) return 2;
  const char* way = argv[1];
  if (strcmp(way, "early") == 0) MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  puts("starting");
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 1) {
    if (strcmp(way, "misuse") == 0) MPI_Type_contiguous(-3, MPI_INT, &type);
    if (strcmp(way, "killed") == 0 && puts("last words") >= 0) raise(SIGKILL);
    if (strcmp(way, "twice") == 0) MPI_Init(&argc, &argv);
    if (strcmp(way, "abort-locked") == 0) lose_a_streams_lock();
    if (strcmp(way, "abort") == 0 || strcmp(way, "abort-locked") == 0)
      MPI_Abort(MPI_COMM_WORLD, 42);
    if (strcmp(way, "abort-zero") == 0) MPI_Abort(MPI_COMM_WORLD, 256);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
  if (strcmp(way, "late") == 0) MPI_Barrier(MPI_COMM_WORLD);
  return 0;
}
