// Machine 2 reads 2 MB from each rank of machine 1, over a sound link that needs seconds for it,
// while a holder on machine 1 is stopped or killed. Its lock must pass on in 5 s, nothing may be in
// doubt, and no write of a rank known to be dead may land.
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { BYTES = 2000000 };

int main(int argc, char** argv) {
  const char* mode = argc > 1 ? argv[1] : "";
  int rank, size, doubt = !!strstr(mode, "doubt"), late = !!strstr(mode, "late"),
                  reads = !strstr(mode, "control");
  char* field;
  long *cell, value = 111;
  MPI_Win fields, cells;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  const int each = size / 2, holder = 0, target = each,
            waiter = size - 1;  // the waiter has a third machine
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(BYTES, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &field, &fields);
  MPI_Win_allocate(8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &cell, &cells);
  MPI_Win_set_errhandler(fields, MPI_ERRORS_RETURN);
  MPI_Win_set_errhandler(cells, MPI_ERRORS_RETURN);
  const int is_reader = reads && rank >= each && rank != waiter;
  if (is_reader) MPI_Win_lock_all(0, fields);
  for (int from = 1; is_reader && from < each; from++) MPI_Win_flush(from, fields);
  if (rank == holder && !late) MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, cells);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) puts("ready"), fflush(stdout);

  if (is_reader) {
    char* copy = malloc((size_t)each * BYTES);
    usleep(late ? 0 : doubt ? 300000 : 2500000);
    for (int from = 1; from < each; from++)
      MPI_Get(copy + (size_t)from * BYTES, BYTES, MPI_BYTE, from, 0, BYTES, MPI_BYTE, fields);
    if (MPI_Win_unlock_all(fields) != MPI_SUCCESS) puts("a read failed");
  } else if (rank == holder && (doubt || late)) {
    pid_t self = getpid();
    if (fork() == 0) usleep(600000), kill(self, SIGKILL), _exit(0);
    if (late) usleep(300000), MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, cells);
    do MPI_Put(&value, 1, MPI_LONG, target, 0, 1, MPI_LONG, cells);
    while (doubt && MPI_Win_flush(target, cells) == MPI_SUCCESS);
    MPI_Win_unlock(target, cells);
    pause();
  } else if (rank == holder) {
    pid_t self = getpid();
    MPI_Put(&value, 1, MPI_LONG, target, 0, 1, MPI_LONG, cells);
    if (fork() == 0) sleep(12), kill(self, SIGCONT), _exit(0);
    raise(SIGSTOP);
    MPI_Win_unlock(target, cells);
  } else if (rank == waiter) {
    int count = 0, flags = 0;
    MPI_Aint offset, length;
    if (doubt || late)
      MPI_Recv(NULL, 0, MPI_BYTE, holder, 0, MPI_COMM_WORLD,
               MPI_STATUS_IGNORE);  // fails with its death
    double began = MPI_Wtime();
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, cells);
    MPIX_Win_reclaim_count(cells, target, &count);
    double waited = MPI_Wtime() - began;
    if (count > 0) MPIX_Win_reclaim_ranges(cells, target, 0, 1, &offset, &length, &flags);
    value = 222;
    MPI_Put(&value, 1, MPI_LONG, target, 0, 1, MPI_LONG, cells);
    int error = MPI_Win_unlock(target, cells), more;
    if (late) sleep(8);
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, cells);
    MPIX_Win_reclaim_count(cells, target, &more);
    MPI_Get(&value, 1, MPI_LONG, target, 0, 1, MPI_LONG, cells);
    error |= MPI_Win_unlock(target, cells);
    printf(
        "RESULT name=behind_reads ok=%d holder=%s waited=%.2fs reports=%d in_doubt=%d saved=222 "
        "finally=%ld\n",
        !error && waited <= 5 && !(flags & MPIX_RANGE_IN_DOUBT) && value == 222,
        doubt || late ? "killed" : "stopped", waited, more, flags & MPIX_RANGE_IN_DOUBT, value);
  }
  int flag = 1;
  MPIX_Comm_agree(MPI_COMM_WORLD, &flag);
  return MPI_Finalize();
}
