#!/bin/sh
# As frozen_sharer.c, but the holder's host is cut off. Rank 1's shared lock on rank 2 passes to rank 0, which writes a record.
# Rank 2's machine crashes, and the cut heals. Rank 1's write must be refused until it has unlocked.
# With "pair" the holder is cut off from rank 2 alone.
. "$(dirname "$0")/../lib/hosts.sh"
cat > model.c <<'END'
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static void await(const char *name) { while (access(name, F_OK)) usleep(10000); }
static void mark(const char *name) { fclose(fopen(name, "w")); }
int main(void) {
  int rank, *base, reports;
  MPI_Win win;
  MPI_File file;
  MPI_Init(0, 0);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_File_open(MPI_COMM_SELF, "record", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  if (rank == 1) MPI_Win_lock(MPI_LOCK_SHARED, 2, 0, win), MPI_Win_flush(2, win);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    puts("ready"), fflush(stdout), await("cut");
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 2, 0, win);
    MPIX_Win_reclaim_count(win, 2, &reports);
    MPI_File_write_at(file, 0, "0", 1, MPI_CHAR, MPI_STATUS_IGNORE);
    MPI_Win_unlock(2, win);
    mark("written");
    MPI_Recv(0, 0, MPI_INT, 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    mark("crashed");
  } else if (rank == 1) {
    MPI_Recv(0, 0, MPI_INT, 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_File_write_at(file, 0, "1", 1, MPI_CHAR, MPI_STATUS_IGNORE);
    MPI_Win_unlock(2, win);
    MPI_File_write_at(file, 1, "1", 1, MPI_CHAR, MPI_STATUS_IGNORE);
  } else if (rank == 2) {
    await("written"), kill(0, SIGKILL);
  }
  MPI_File_close(&file);
  return MPI_Finalize();
}
END
"$BIN/mpicc" model.c -o model || exit 2
make_hosts 4; start_job 40 -n 4 ./model
if [ "$2" = pair ]; then drop 2 'ip saddr 10.99.0.3'; drop 3 'ip saddr 10.99.0.2'; else drop_both_ways 2 ''; fi
touch cut
for _ in $(seq 200); do [ -e crashed ] && break; sleep 0.1; done
heal; wait
[ "$(cat record)" = 01 ]; ok=$((!$?))
echo "RESULT name=cut_sharer ok=$ok record=$(cat record)"; [ $ok = 1 ]
