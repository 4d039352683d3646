// Some ranks keep reading from a machine, which fills its link. Another rank of theirs takes a lock
// there and counts the one report. Short epochs on that link take a fraction of a second, so the
// count must not wait for the reading to stop.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { BYTES = 8000000, SECONDS = 20 };

int main(int argc, char** argv) {
  const char* mode = argc > 1 ? argv[1] : "";
  int rank, size, writes = !strcmp(mode, "puts"), flag = 1;
  char *field, *copy = calloc(1, BYTES);
  long *cell, value = 111;
  MPI_Win fields, cells;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  const int each = size / 2, target = 0, doomed = each - 1, repairer = each;
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(BYTES, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &field, &fields);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &cell, &cells);
  MPI_Win_set_errhandler(fields, MPI_ERRORS_RETURN);
  MPI_Win_set_errhandler(cells, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) puts("ready"), fflush(stdout);

  if (rank == doomed) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, cells);
    MPI_Put(&value, 1, MPI_LONG, target, 0, 1, MPI_LONG, cells);
    usleep(200000);
    raise(SIGKILL);
  } else if (rank == repairer) {
    int count = -1;
    sleep(2);
    double began = MPI_Wtime();
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, cells);
    MPI_Put(&value, 1, MPI_LONG, 1, 0, 1, MPI_LONG, cells);
    MPI_Win_unlock(1, cells);
    double epoch = MPI_Wtime() - began;
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, cells);
    MPIX_Win_reclaim_count(cells, target, &count);
    double counting = MPI_Wtime() - began - epoch;
    MPIX_Win_repaired(cells, target);
    int error = MPI_Win_unlock(target, cells);
    printf(
        "RESULT name=count_starves ok=%d short_epoch=%.2fs count=%.2fs reports=%d "
        "load_stops_after=%ds\n",
        !error && count == 1 && counting < 5, epoch, counting, count, SECONDS - 2);
  } else if (strcmp(mode, "control") && (rank > repairer) != writes) {
    const int other = writes ? rank + each : 1;
    for (double end = MPI_Wtime() + SECONDS; MPI_Wtime() < end;) {
      MPI_Win_lock(MPI_LOCK_SHARED, other, 0, fields);
      if (writes)
        MPI_Put(copy, BYTES, MPI_BYTE, other, 0, BYTES, MPI_BYTE, fields);
      else
        MPI_Get(copy, BYTES, MPI_BYTE, other, 0, BYTES, MPI_BYTE, fields);
      MPI_Win_unlock(other, fields);
    }
  }
  MPIX_Comm_agree(MPI_COMM_WORLD, &flag);
  return MPI_Finalize();
}
