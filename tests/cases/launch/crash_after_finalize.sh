#!/bin/bash
# Rank 0 segfaults while it writes the results, after MPI_Finalize. The job must not exit 0 in silence.
# usage: crash_after_finalize.sh BIN [control]. The control sets no error handler.
bin=$(realpath "$1") work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
export TIDELOCK_RUN_DIR=$work/run; ulimit -c 0
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
int main(int argc, char **argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (argc == 1) MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Finalize();
  if (rank == 0) fprintf(fopen("no/such/folder/results", "w"), "%d\n", 42);
}
C
"$bin/mpicc" -w model.c -o model || exit 2
setsid -w timeout -k 3 30 "$bin/mpiexec" --events events -n 4 --machines 2 ./model $2 < /dev/null > log 2>&1; status=$?
grep -q "rank 0 .*signal 11" log || status=unnamed
echo "RESULT name=crash_after_finalize ok=$((status == 139)) status=$status said=$(wc -l < log) events=$(wc -l < events)"; [ $status = 139 ]
