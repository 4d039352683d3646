// Half of the ranks are on each host. Rank 0 saves a cell at the last rank, and is killed. Its
// neighbours keep putting as many bytes there as the argument says. The report must have no range.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "../lib/noise.h"

static void mark(const char* name) { fclose(fopen(name, "w")); }
static void await(const char* name) {
  while (access(name, F_OK) != 0) usleep(1000);
}

static void read_report(int target, MPI_Win win) {
  int count = 0, origin, cause;
  MPI_Count ranges = -1;
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, win);
  MPIX_Win_reclaim_count(win, target, &count);
  MPIX_Win_reclaim_info(win, target, 0, &origin, &cause, &ranges);
  MPI_Win_unlock(target, win);
  // After an error the path would not have stayed full.
  const int had_error = access("error", F_OK) == 0;
  printf("RESULT name=doubt_in_queue ok=%d ranges=%d had_error=%d\n",
         count == 1 && ranges == 0 && !had_error, (int)ranges, had_error);
}

int main(int argc, char** argv) {
  static const long one = 1;
  const int bytes = atoi(argv[1]);
  int rank, size;
  char *cell, *big;
  MPI_Win win, bulk;
  setvbuf(stdout, NULL, _IOLBF, 0);
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Win_allocate(sizeof one, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &cell, &win);
  MPI_Win_allocate(bytes, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &big, &bulk);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Win_set_errhandler(bulk, MPI_ERRORS_RETURN);
  fill_with_noise(big, bytes);
  MPI_Barrier(MPI_COMM_WORLD);
  const int target = size - 1;
  if (rank == 0) {
    puts("ready");
    await("full");
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, win);
    MPI_Put(&one, 1, MPI_LONG, target, 0, 1, MPI_LONG, win);
    if (MPI_Win_flush(target, win) != MPI_SUCCESS) mark("error");
    mark("dead"), raise(SIGKILL);
  } else if (rank < size / 2) {
    for (await("go"); access("over", F_OK) != 0; usleep(1000)) {
      MPI_Win_lock(MPI_LOCK_SHARED, target, 0, bulk);
      MPI_Put(big, bytes, MPI_BYTE, target, 0, bytes, MPI_BYTE, bulk);
      if (MPI_Win_unlock(target, bulk) != MPI_SUCCESS) mark("error");
    }
  } else if (rank == target - 1) {
    await("dead"), read_report(target, win), mark("over");
  }
  await("over");
  return MPI_Finalize();
}
