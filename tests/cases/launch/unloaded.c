/* A plug-in that uses MPI is unloaded after MPI_Finalize, and its host program computes on. It must
 * not be killed. Built twice by unloaded.sh: with -DPLUGIN by mpicc, and as a host that is not
 * linked to MPI. */
#include <stdio.h>
#ifdef PLUGIN
#include <mpi.h>
int model(void) {
  int rank;
  long *slot, value = 7;
  MPI_Win win;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &slot, &win);
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, rank, 0, win);
  MPI_Put(&value, 1, MPI_LONG, rank, 0, 1, MPI_LONG, win);
  MPI_Win_unlock(rank, win);
  MPI_Win_free(&win);
  return MPI_Finalize();
}
#else
#include <dlfcn.h>
#include <string.h>
#include <time.h>
int main(int argc, char** argv) {
  void* plugin = dlopen(argv[1], RTLD_NOW);
  if (!plugin) return puts(dlerror()), 2;
  int status = ((int (*)(void))dlsym(plugin, "model"))();
  if (argc < 3 || strcmp(argv[2], "control")) dlclose(plugin);
  for (clock_t end = clock() + CLOCKS_PER_SEC / 5; clock() < end;)
    for (volatile int i = 0; i < 100000; i++) continue;
  return status;
}
#endif
