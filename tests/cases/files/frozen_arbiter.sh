#!/bin/sh
# Rank 1 is under MPI_Win_lock_all. Its host freezes together with that of the window's arbiter, rank 0.
# Rank 2 is granted an exclusive lock, and writes a record. The two wake, and hear each other before they hear the rest.
# Rank 1's write must be refused. With "control" only its own host freezes.
. "$(dirname "$0")/../lib/hosts.sh"
cat > model.c <<'END'
#include <mpi-ext.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
static void await(const char *name) { while (access(name, F_OK)) usleep(10000); }
int main(void) {
  int rank, *base, reports;
  MPI_Win win;
  MPI_File file;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_File_open(MPI_COMM_SELF, "record", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  if (rank == 1) MPI_Win_lock_all(0, win);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) {
    fclose(fopen("met", "w")), await("written");
    MPI_File_write_at(file, 0, "1", 1, MPI_CHAR, MPI_STATUS_IGNORE);
    fclose(fopen("tried", "w"));
    MPI_Win_unlock_all(win);
  } else if (rank == 2) {
    await("met"), puts("ready"), fflush(stdout), await("frozen");
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 3, 0, win);
    MPIX_Win_reclaim_count(win, 3, &reports);
    MPI_File_write_at(file, 0, "2", 1, MPI_CHAR, MPI_STATUS_IGNORE);
    MPI_Win_unlock(3, win);
    fclose(fopen("written", "w"));
  }
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_File_close(&file);
  return MPI_Finalize();
}
END
"$BIN/mpicc" model.c -o model || exit 2
await() { for _ in $(seq 300); do [ -e "$1" ] && return; sleep 0.1; done; cat out.*; end_hosts; exit 2; }
make_hosts 5; start_job 90 -n 5 --expel-after 80 ./model
[ "$2" = control ] && sleepers=2 || sleepers='1 2'
processes=$(for h in $sleepers; do ip netns pids "host-$h"; done)
kill -STOP $processes
for h in $sleepers; do drop "$h" 'ip saddr 10.99.0.3-10.99.0.5'; done
touch frozen; await written
kill -CONT $processes
await tried; end_hosts
[ "$(cat record)" = 2 ]; ok=$((!$?))
echo "RESULT name=frozen_arbiter ok=$ok record=$(cat record)"; [ $ok = 1 ]
