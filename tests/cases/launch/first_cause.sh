#!/usr/bin/env bash
# The last rank ends early while the others wait for it, and their error is fatal. The job's status and reason must be the death's.
# usage: first_cause.sh BIN [MPIEXEC OPTIONS]
. "$(dirname "$0")/../lib/common.sh"
cat > model.c <<'END'
#include <mpi.h>
#include <signal.h>
#include <string.h>
int main(int argc, char **argv) {
  const char *wait = argv[1], *end = argv[2];
  int rank, size, *cell;
  MPI_Win win;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Win_allocate(sizeof *cell, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &cell, &win);
  if (!strcmp(wait, "handled")) MPI_Win_set_errhandler(win, MPI_ERRORS_RETURN);
  if (rank == size - 1 && !strcmp(wait, "lock")) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPI_Put(&rank, 1, MPI_INT, 0, 0, 1, MPI_INT, win);
    MPI_Win_flush(0, win);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == size - 1) {
    if (!strcmp(end, "segv")) raise(SIGSEGV);
    if (!strcmp(end, "abort")) MPI_Abort(MPI_COMM_WORLD, 9);
    return strcmp(end, "zero") ? 7 : 0;
  }
  if (!strcmp(wait, "lock")) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, win);
    MPI_Get(&size, 1, MPI_INT, 0, 0, 1, MPI_INT, win);
    MPI_Win_unlock(0, win);
  }
  if (!strcmp(wait, "any")) MPI_Recv(0, 0, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Finalize();
}
END
"$BIN/mpicc" model.c -o model || exit 2
got=""
for form in "barrier seven" "any seven" "lock seven" "handled seven" "barrier segv" "barrier zero" "barrier abort"; do
  # shellcheck disable=SC2086
  job -n 4 ./model $form 2> err
  got+="$? "
  tail -1 err | grep -Eq '^[^;]*rank 3 on [^ ]*( exited| was killed|: MPI_Abort)' || result 0 "$form: $(cat err)"
done
expect "7 7 7 7 139 1 9 " "$got"
