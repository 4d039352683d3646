#!/usr/bin/env bash
# A script ends with a window over memory of its own class, and a file that it has not closed. Python
# must still flush that. With "control" the memory is a plain array.
# shellcheck source=../lib/common.sh
. "$(dirname "$0")/../lib/common.sh"
cat > model.py <<'END'
import sys
from mpi4py import MPI

class Cells(bytearray):
    def first(self): return self[0]

win = MPI.Win.Create(bytearray(8) if sys.argv[1] else Cells(8), comm=MPI.COMM_WORLD)
answer = open("answer", "w")
answer.write("42")
END
LD_LIBRARY_PATH=$BIN/../lib job -n 1 "${MPI4PY_PYTHON:?}" -B model.py "$control"
expect "0 42" "$? $(cat answer)"
