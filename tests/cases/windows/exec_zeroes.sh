#!/bin/sh
# A rank with a window on a static array replaces itself by exec, as a program that restarts itself does. Its window is
# gone, so a peer's epoch must fail, or see the old data. It must not read zeros, nor write into the new program.
# The program is not position-independent, as gfortran and gcc build by default on RHEL. The control exits instead.
bin=$(cd "$1" && pwd) work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work" || exit 2
cat > program.c <<'END'
#include <mpi.h>
#include <mpi-ext.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static volatile int cells[1024];
int main(int argc, char** argv) {
  int rank, provided, seen = -1, value = 77, count;
  MPI_Win win;
  if (strcmp(argv[1], "again") == 0) {
    sleep(3);
    printf("RESULT name=exec_zeroes ok=%d new_program_sees=%d\n", cells[1] == 0, cells[1]);
    return 0;
  }
  MPI_Init_thread(&argc, &argv, MPI_THREAD_FUNNELED, &provided);  // so that the pages stay where they are
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  cells[0] = 5;
  MPI_Win_create((void*)cells, sizeof cells, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0 && strcmp(argv[1], "control") == 0) _exit(0);
  if (rank == 0) execl(argv[0], argv[0], "again", NULL);
  sleep(1);
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
  MPI_Get(&seen, 1, MPI_INT, 0, 0, 1, MPI_INT, win);
  MPI_Put(&value, 1, MPI_INT, 0, 1, 1, MPI_INT, win);
  const int failed = MPI_Win_unlock(0, win) != MPI_SUCCESS, ok = failed || seen == 5;
  printf("RESULT name=exec_zeroes ok=%d unlock_failed=%d read=%d\n", ok, failed, seen);
  MPIX_Comm_ack_failed(MPI_COMM_WORLD, 1, &count);
  MPI_Finalize();
  return !ok;
}
END
"$bin/mpicc" -no-pie program.c -o program || exit 2
TIDELOCK_RUN_DIR=$work/run timeout -k 5 30 "$bin/mpiexec" -n 2 --machines 2 ./program "${2:-exec}"
