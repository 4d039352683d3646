#!/bin/sh
# Rank 0 keeps MPI_Win_lock_all, and has used rank 1. That one is cut off, takes its own lock, and writes a record. Then rank 0 does.
# Rank 0's late record must not replace one that was written. Once the cut has healed, rank 1 must be able to write.
# The argument is the number of hosts: with 2 neither side has a majority, and with 3 rank 0's has.
. "$(dirname "$0")/../lib/hosts.sh"
cat > model.c <<'END'
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
static void await(const char *name) { while (access(name, F_OK)) usleep(10000); }
static void mark(const char *name) { fclose(fopen(name, "w")); }
static MPI_Win win;
static MPI_File file;
static int write_under_own_lock(int offset) {
  int reports;
  if (MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 1, 0, win)) return -1;
  const int error = MPIX_Win_reclaim_count(win, 1, &reports) ? -1 : MPI_File_write_at(file, offset, "1", 1, MPI_CHAR, MPI_STATUS_IGNORE);
  MPI_Win_unlock(1, win);
  return error;
}
int main(void) {
  int rank, word, *base;
  MPI_Init(0, 0);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_File_open(MPI_COMM_SELF, "record", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  if (rank == 0) MPI_Win_lock_all(0, win), MPI_Get(&word, 1, MPI_INT, 1, 0, 1, MPI_INT, win), MPI_Win_flush(1, win);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    await("met"), puts("ready"), fflush(stdout), await("tried");
    while (MPI_File_write_at(file, 0, "0", 1, MPI_CHAR, MPI_STATUS_IGNORE) == MPIX_ERR_UNREACHABLE) usleep(10000);
    MPI_Win_unlock_all(win);
    mark("late");
  } else if (rank == 1) {
    mark("met"), await("cut");
    int error;
    while ((error = write_under_own_lock(0)) == -1) usleep(10000);
    mark(error == MPIX_ERR_UNREACHABLE ? "refused" : "written"), mark("tried");
  }
  MPI_Barrier(MPI_COMM_WORLD);
  while (rank == 1 && write_under_own_lock(1)) usleep(10000);
  MPI_File_close(&file);
  return MPI_Finalize();
}
END
"$BIN/mpicc" model.c -o model || exit 2
make_hosts "$2"; start_job 70 -n "$2" --expel-after 100 ./model
drop_both_ways 2 ''
touch cut
for _ in $(seq 400); do [ -e late ] && break; sleep 0.1; done
heal; wait
[ -e refused ] && wanted=01 || wanted=11
[ "$(cat record) $(sort -u status.*)" = "$wanted 0" ]; ok=$((!$?))
echo "RESULT name=cut_lock_all ok=$ok wanted=$wanted record=$(cat record)"; [ $ok = 1 ]
