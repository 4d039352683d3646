// Rank 1 finalizes with a lock on rank 2's task table, which leaves a report of its failure. Rank 3
// reads that, and redoes the work at rank 0. Rank 1's put, delayed by a brief cut, must not land on
// top.
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

static MPI_Win table, results;

static void await_file(const char* name) {
  while (access(name, F_OK) != 0) usleep(1000);
}
static void put(long value) {
  static long kept;
  kept = value;
  MPI_Accumulate(&kept, 1, MPI_LONG, 0, 0, 1, MPI_LONG, MPI_REPLACE, results);
}

int main(int argc, char** argv) {
  int rank, reports = 0, at_results, listed;
  long *base, value = 0;
  MPI_Group failed;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &table);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &results);
  if (rank == 1) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 2, 0, table);
    MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, results);
    MPI_Win_flush(0, results);
    puts("ready"), fflush(stdout);
    await_file("go");
    put(111);
  } else if (rank == 3) {
    await_file("go");
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 2, 0, table);
    MPIX_Win_reclaim_count(table, 2, &reports);
    MPIX_Win_get_failed(table, &failed), MPI_Group_size(failed, &listed);
    MPI_Win_unlock(2, table);
    MPI_Win_set_errhandler(results, MPI_ERRORS_RETURN);
    do MPI_Win_lock(MPI_LOCK_SHARED, 0, 0, results), put(222);
    while (MPI_Win_unlock(0, results) == MPIX_ERR_LOCK_RECLAIMED);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, results);
    MPIX_Win_reclaim_count(results, 0, &at_results);
    MPI_Get(&value, 1, MPI_LONG, 0, 0, 1, MPI_LONG, results);
    MPI_Win_unlock(0, results);
    printf("RESULT name=reported_deserter ok=%d reports=%d listed=%d finally=%ld\n",
           reports == 1 && listed == 0 && value == 222, reports, listed, value);
  }
  return MPI_Finalize();
}
