// Rank 0 collects one result from each rank, its own from a worker thread that computes for 5 s.
// The others look for an optional file, send and finalize. control: they look for no file.
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
static void* work(void* unused) {
  int x = 0;
  sleep(5);
  MPI_Send(&x, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
  return NULL;
}
int main(int argc, char** argv) {
  int me, n, x = 0, level, error = 0;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &me);
  MPI_Comm_size(MPI_COMM_WORLD, &n);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  if (me == 0) {
    pthread_t worker;
    pthread_create(&worker, NULL, work, NULL);
    for (int i = 0; i < n && !error; ++i)
      error = MPI_Recv(&x, 1, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    pthread_join(worker, NULL);
    printf("RESULT name=thread_sender ok=%d error=%d\n", !error, error);
  } else {
    MPI_File file;
    if (argc < 2)
      MPI_File_open(MPI_COMM_SELF, "no-restart-file", MPI_MODE_RDONLY, MPI_INFO_NULL, &file);
    MPI_Send(&x, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
  }
  MPI_Finalize();
  return error != 0;
}
