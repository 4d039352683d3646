#!/bin/bash
# `tidelock fault pause --rank 1 --for 4` while a wrapped rank is still short of MPI_Init. The pause must end, and the job with it.
# usage: pause_sticks.sh BIN [control]. The control's wrapper uses exec.
bin=$(realpath "$1") work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
export TIDELOCK_RUN_DIR=$work/run; ulimit -c 0
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
  fclose(fopen("started", "w")), sleep(3); /* reads its input */
  MPI_Init(&argc, &argv);
  sleep(4);
  return MPI_Finalize();
}
C
"$bin/mpicc" -w model.c -o model || exit 2
[ "$2" = control ] && wrapper='exec ./model' || wrapper='./model; exit $?'
setsid -w timeout -k 3 40 "$bin/mpiexec" --timeout 20 -n 2 bash -c "$wrapper" < /dev/null & job=$!
for _ in $(seq 100); do [ -e started ] || sleep 0.1; done; sleep 0.5
"$bin/tidelock" fault pause --rank 1 --for 4; wait $job; status=$?
echo "RESULT name=pause_sticks ok=$((status == 0)) status=$status"; exit $status
