#!/bin/bash
# A job runs at a terminal. A helper that rank 2 starts (ssh, git, sudo, a pager) reads /dev/tty. That may hold up the helper, or rank 2;
# but rank 3, on the same machine, does nothing wrong, and its window must be served.
# usage: tty_prompt.sh BIN [control]. The control's helper reads /dev/null.
bin=$(realpath "$1") work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
export TIDELOCK_RUN_DIR=$work/run; ulimit -c 0
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char **argv) {
  int rank, *base, seen = 0, error = 0;
  MPI_Win win;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Win_allocate(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  *base = 42;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 2) system(argv[1]);
  if (rank == 0) {
    sleep(9);
    error = MPI_Win_lock(MPI_LOCK_SHARED, 3, 0, win);
    if (!error) MPI_Get(&seen, 1, MPI_INT, 3, 0, 1, MPI_INT, win), error = MPI_Win_unlock(3, win);
    printf("RESULT name=tty_prompt ok=%d error=%d value=%d\n", !error && seen == 42, error, seen), fflush(stdout);
    MPI_Abort(MPI_COMM_WORLD, 9); /* the helper may wait for ever */
  }
  sleep(20);
}
C
"$bin/mpicc" -w model.c -o model || exit 2
[ "$2" = control ] && from=/dev/null || from=/dev/tty
python3 - "$bin/mpiexec" --timeout 25 --expel-after 5 -n 6 --machines 3 ./model "read answer < $from" > log <<'P'
import os, pty, sys
pid, terminal = pty.fork()
if pid == 0: os.execv(sys.argv[1], sys.argv[1:])
try:
    while text := os.read(terminal, 4096): sys.stdout.buffer.write(text)
except OSError: pass
os.waitpid(pid, 0)
P
tr -d '\r' < log; grep -q ' ok=1' log
