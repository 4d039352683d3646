#!/bin/bash
# The wrapper gives the model its input by a here-string, and the model leaves a monitor running. The control reads a file.
bin=$(realpath "$1") work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
export TIDELOCK_RUN_DIR=$work/run; ulimit -c 0
result() { echo "RESULT name=$1 ok=$2 ${*:3}"; [ "$2" = 1 ]; exit; }
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  int steps;
  MPI_Init(0, 0);
  if (scanf("%d", &steps) != 1) return 3;
  if (fork() == 0) execlp("vmstat", "vmstat", "5", NULL), _exit(127);
  MPI_Finalize();
}
C
"$bin/mpicc" model.c -o model || exit 2
echo 5 > input
[ "$2" = control ] && wrapper='./model < input' || wrapper='./model <<< 5'
SECONDS=0; "$bin/mpiexec" --linger 0 -n 2 bash -c "$wrapper" < /dev/null > /dev/null; status=$?
result helper_input $((status == 0 && SECONDS < 10)) status=$status seconds=$SECONDS
