#!/usr/bin/env bash
# Python opens a file after its first save, writes a line, saves again and is killed. The line must be there.
# usage: python_unflushed.sh BIN pipe|gzip|bz2|lzma
kind=$2
set -- "$1"
. "$(dirname "$(realpath "$0")")/../lib/common.sh"
export LD_LIBRARY_PATH=$BIN/../lib PYTHONPATH=$BIN/../share/tidelock/python:$BIN/../../python
cat > model.py <<'END'
import importlib, os, sys
from mpi4py import MPI
import tidelock

tidelock.state_protect("eta", bytearray(8))
tidelock.state_save(MPI.COMM_WORLD, "tide", 1)
if sys.argv[1] == "pipe":
    file = open("pipe", "w")
else:
    file = importlib.import_module(sys.argv[1]).open("file", "wt")
print("line", file=file)
tidelock.state_save(MPI.COMM_WORLD, "tide", 2)
os.kill(os.getpid(), 9)
END
cat > read.py <<'END'
import importlib, sys
print(importlib.import_module(sys.argv[1]).open("file").read1(4).decode())
END
mkfifo pipe
job -n 1 "${MPI4PY_PYTHON:?}" -B model.py "$kind" > out 2>&1 &
if [[ $kind == pipe ]]; then
  got=$(timeout 40 cat pipe)
  wait
else
  wait
  got=$("$MPI4PY_PYTHON" read.py "$kind" 2>&1)
fi
expect line "$got"
