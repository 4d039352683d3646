#!/bin/sh
# Rank 1 has a shared lock on rank 2, whose host is cut off, takes the lock for itself, writes a record and crashes.
# Rank 1's write should be refused. But all that it can see is what it sees in saved_after_loss.c, where it must write.
# A stall of the host refuses the write too, so that must happen in three jobs in a row.
. "$(dirname "$0")/../lib/hosts.sh"
cat > model.c <<'END'
#include <mpi-ext.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  int rank, *base;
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
  if (rank == 2) {
    puts("ready"), fflush(stdout);
    while (access("cut", F_OK)) usleep(10000);
    while (MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 2, 0, win)) usleep(10000);
    MPI_File_write_at(file, 0, "22", 2, MPI_CHAR, MPI_STATUS_IGNORE);
    kill(0, SIGKILL);
  }
  MPI_Recv(0, 0, MPI_INT, 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == 1) MPI_File_write_at(file, 0, "1", 1, MPI_CHAR, MPI_STATUS_IGNORE), MPI_Win_unlock(2, win);
  MPI_File_close(&file);
  return MPI_Finalize();
}
END
"$BIN/mpicc" model.c -o model || exit 2
make_hosts 3
for _ in 1 2 3; do
  rm -f cut record out.*
  start_job 40 -n 3 --expel-after 8 ./model
  drop_both_ways 3 ''; touch cut
  wait; heal
  [ "$(cat record)" = 22 ] || break
done
[ "$(cat record)" = 22 ]; ok=$((!$?))
echo "RESULT name=cut_target ok=$ok record=$(cat record)"; [ $ok = 1 ]
