#!/usr/bin/env bash
# A script ends with a window of its own class, and two files that it has not closed. Python must
# still flush them. Only from version 4 on does mpi4py make a window of that class.
# shellcheck source=../lib/common.sh
. "$(dirname "$0")/../lib/common.sh"
cat > model.py <<'END'
from mpi4py import MPI

class Counter(MPI.Win):
    def bump(self): pass

win = Counter.Allocate(8, comm=MPI.COMM_WORLD)
if type(win) is MPI.Win:
    win = Counter(win)
answer, win.log = open("answer", "w"), open("log", "w")
answer.write("4"), win.log.write("2")
END
LD_LIBRARY_PATH=$BIN/../lib job -n 1 "${MPI4PY_PYTHON:?}" -B model.py
expect "0 42" "$? $(cat answer log)"
