#!/usr/bin/env bash
# The disk of a program's results is full at its saves, and perhaps has room again before the close.
# The program checks every write and the close, so it must fail, or else have written all its lines.
# usage: flush_hides_full_disk.sh BIN c|python
[[ $INSIDE ]] || INSIDE=1 exec unshare -m bash "$0" "$@"
language=$2
set -- "$1"
. "$(dirname "$(realpath "$0")")/../lib/common.sh"
cat > model.c <<'END'
#include <mpi.h>
#include <mpi-ext.h>
#include <stdio.h>
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPIX_State_protect("argc", &argc, 1, MPI_INT);
  FILE* results = fopen("disk/results", argv[1]);
  for (int line = 1; line <= 1000; ++line) {
    if (fprintf(results, "%d\n", 100000 + line) < 0) return puts("failed"), MPI_Finalize();
    if (line % 250 == 0) MPIX_State_save(MPI_COMM_WORLD, "run", line);
  }
  if (argv[2][1] == 'r') remove("disk/ballast");
  if (ferror(results) || fclose(results) != 0) puts("failed");
  return MPI_Finalize();
}
END
cat > model.py <<'END'
import os, sys
from mpi4py import MPI
import tidelock

tidelock.state_protect("eta", bytearray(8))
try:
    with open("disk/results", sys.argv[1], buffering=64) as results:
        for line in range(1, 1001):
            print(100000 + line, file=results)
            if line % 250 == 0:
                tidelock.state_save(MPI.COMM_WORLD, "run", line)
        if sys.argv[2] == "freed":
            os.remove("disk/ballast")
except OSError:
    print("failed")
END
if [[ $language == c ]]; then
  "$BIN/mpicc" model.c -o model && model=(./model) || exit 2
else
  export LD_LIBRARY_PATH=$BIN/../lib PYTHONPATH=$BIN/../share/tidelock/python:$BIN/../../python
  model=("${MPI4PY_PYTHON:?}" -B model.py)
fi
mkdir disk && mount -t tmpfs -o size=8k none disk || exit 2
for mode in w a; do
  for room in full freed; do
    rm -f disk/results && head -c 4096 /dev/zero > disk/ballast
    said=$(job -n 1 "${model[@]}" "$mode" "$room") || said=crashed
    seq 100001 101000 | cmp -s - disk/results && said+=whole
    found+="$said "
  done
done
umount disk
# C's stream keeps what it could not write, and Python's text file does not.
[[ $language == c ]] && wanted="failed whole failed whole " || wanted="failed failed failed failed "
expect "$wanted" "$found"
