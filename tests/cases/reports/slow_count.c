// Rank 1 dies after a put, and all but the owner then queue for the exclusive lock and count.
//   queue    the put has 256 MiB, and nobody repairs. Every epoch must end within 5 s
//   threads  the same with 1 GiB, under MPI_THREAD_SERIALIZED
//   limited  it has every other word of 768 MiB, and a count outlasts --hold-limit 1. That must
//            cost no holder its lock
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int main(int c, char** v) {
  const int limited = strcmp(v[c - 1], "limited") == 0, threads = strcmp(v[c - 1], "threads") == 0;
  const int cells = (limited ? 48 : threads ? 128 : 32) << 20;
  int rank, count = 0, ok = 1;
  long seen;
  MPI_Win win;
  MPI_Datatype spread;
  int level = threads ? MPI_THREAD_SERIALIZED : MPI_THREAD_SINGLE;
  MPI_Init_thread(&c, &v, level, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  const MPI_Aint bytes = rank == 0 ? 8L * cells * (1 + limited) : 0;
  MPI_Win_create(malloc(bytes), bytes, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (rank == 1) {
    MPI_Type_vector(cells, 1, 1 + limited, MPI_LONG, &spread), MPI_Type_commit(&spread);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPI_Put(calloc(cells, 8), cells, MPI_LONG, 0, 0, 1, spread, win);
    MPI_Get(&seen, 1, MPI_LONG, 0, 0, 1, MPI_LONG, win);
    MPI_Win_flush_local(0, win);
    raise(SIGKILL);
  }
  MPI_Recv(0, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank != 0) {
    const double began = MPI_Wtime();
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPIX_Win_reclaim_count(win, 0, &count);
    if (limited) MPIX_Win_repaired(win, 0);
    const int error = MPI_Win_unlock(0, win);
    ok = error == MPI_SUCCESS && (limited || (count == 1 && MPI_Wtime() - began < 5));
    printf("RESULT name=slow_count ok=%d error=%d took=%.2fs\n", ok, error, MPI_Wtime() - began);
    if (!ok) MPI_Abort(MPI_COMM_WORLD, 1);
  }
  MPI_Win_free(&win);
  MPI_Finalize();
  return !ok;
}
