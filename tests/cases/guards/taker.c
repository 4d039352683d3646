// Works through a queue of four tasks, and prints its peak of memory. With the arguments "forge
// SEATS", it instead fills a mirrored window of that name with the header of a queue that has so
// many seats.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  if (argc == 3 && !strcmp(argv[1], "forge")) {
    const uint64_t header[6] = {0x3145554555514c54, (uint64_t)5 << 32 | 8, 0, 2, 0, atoll(argv[2])};
    MPI_Win win;
    MPIX_Win_open("storms", 256, 8, MPI_INFO_NULL, &win);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPI_Put(header, 6, MPI_UINT64_T, 0, 0, 6, MPI_UINT64_T, win);
    MPI_Win_unlock(0, win);
    MPI_Win_free(&win);
    return MPI_Finalize();
  }
  if (argc > 1) MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  for (MPI_Count task = 0; task != MPIX_TASK_NONE;) {
    MPIX_Queue_take(MPI_COMM_WORLD, "storms", 4, 8, &task);
    if (task >= 0) MPIX_Queue_done(MPI_COMM_WORLD, "storms", task, &task);
  }
  struct rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  printf("%ld\n", usage.ru_maxrss >> 10);
  return MPI_Finalize();
}
