#!/bin/bash
# `mpiexec ./model > >(gzip > out.gz)` in bash. A job that exits 0 must leave all of its output, and mpiexec must not kill what it did not start.
# usage: killed_reader.sh BIN [control]. The control uses a plain pipe.
bin=$(realpath "$1") work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
export TIDELOCK_RUN_DIR=$work/run; ulimit -c 0
cat > model.c <<'C'
#include <mpi.h>
#include <stdio.h>
int main(int argc, char **argv) {
  MPI_Init(&argc, &argv);
  for (int i = 0; i < 1000; i++) printf("result %d\n", i);
  return MPI_Finalize();
}
C
"$bin/mpicc" model.c -o model || exit 2
# Nothing may stand between bash and mpiexec here, so the time limit is mpiexec's own.
if [ "$2" = control ]; then
  "$bin/mpiexec" --timeout 30 -n 2 ./model < /dev/null | gzip > out.gz; status=${PIPESTATUS[0]}
else
  "$bin/mpiexec" --timeout 30 -n 2 ./model < /dev/null > >(gzip > out.gz); status=$?
fi
for _ in $(seq 200); do gzip -t out.gz 2> /dev/null && break; sleep 0.1; done
lines=$(zcat out.gz 2> /dev/null | wc -l)
# A script's own background work, which mpiexec inherits through exec.
[ "$2" = control ] && how= || how=exec
bash -c "(sleep 2; touch copied) & $how \"\$0\" --timeout 30 -n 2 ./model; exit" "$bin/mpiexec" < /dev/null > /dev/null
for _ in $(seq 200); do [ -e copied ] && break; sleep 0.1; done
[ -e copied ] && sibling=finished || sibling=killed
ok=0; [ $status = 0 ] && [ "$lines" = 2000 ] && [ $sibling = finished ] && ok=1
echo "RESULT name=killed_reader ok=$ok status=$status lines=$lines of=2000 sibling=$sibling"; [ $ok = 1 ]
