#!/bin/bash
# A forked child of a rank writes out a shared window, which the manual says it shares. In the control the parent asks for the address.
bin=$(realpath "$1") work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
export TIDELOCK_RUN_DIR=$work/run; ulimit -c 0
result() { echo "RESULT name=$1 ok=$2 ${*:3}"; [ "$2" = 1 ]; exit; }
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int argc, char **argv) {
  int *base, *seen, unit, status;
  MPI_Aint size;
  MPI_Win win;
  MPI_Init(0, 0);
  MPI_Win_allocate_shared(4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &win);
  *base = 42;
  MPI_Barrier(MPI_COMM_WORLD);
  if (argc > 1) MPI_Win_shared_query(win, 0, &size, &unit, &seen);
  if (fork() == 0) {
    if (argc == 1) MPI_Win_shared_query(win, 0, &size, &unit, &seen);
    MPI_Win_sync(win);
    _exit(*seen != 42);
  }
  wait(&status);
  printf("child=%d\n", status);
  MPI_Win_free(&win);
  MPI_Finalize();
}
C
"$bin/mpicc" model.c -o model || exit 2
"$bin/mpiexec" --timeout 20 -n 2 ./model $2 < /dev/null > log; status=$?
result forked_reader $((status == 0 && $(grep -c child=0 log) == 2)) status=$status
