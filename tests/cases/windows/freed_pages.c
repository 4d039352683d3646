// A window on a zeroed 256 MiB array; a thread starts later, as under OpenMP; the window is freed;
// the array is used and freed. The machine must get the memory back.
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static void* idle(void* unused) {
  pause();
  return unused;
}
static long shared_mib(void) {
  char line[200];
  long kib = 0;
  FILE* f = fopen("/proc/meminfo", "r");
  while (fgets(line, sizeof line, f)) sscanf(line, "Shmem: %ld", &kib);
  fclose(f);
  return kib >> 10;
}
int main(int c, char** v) {
  int provided;
  size_t n = 256 << 20;
  MPI_Win win;
  pthread_t thread;
  MPI_Init_thread(&c, &v, MPI_THREAD_FUNNELED, &provided);
  long before = shared_mib();
  char* volatile array = calloc(n, 1);
  MPI_Win_create(array, n, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  pthread_create(&thread, 0, idle, 0);
  MPI_Win_free(&win);
  memset(array, 2, n);
  free(array);
  sleep(2);
  long kept = shared_mib() - before;
  printf("RESULT name=freed_pages ok=%d kept_MiB=%ld\n", kept < 64, kept);
  return MPI_Finalize();
}
