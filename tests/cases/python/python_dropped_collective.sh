#!/bin/sh
# A nonblocking collective whose request an exception has freed must not write its buffer.
# $MPI4PY_PYTHON names an interpreter whose mpi4py uses the standard ABI.
bin=$(cd "$1" && pwd) here=$(cd "$(dirname "$0")" && pwd) work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
ulimit -c 0
LD_LIBRARY_PATH=$bin/../lib PYTHONPATH=$bin/../share/tidelock/python:$bin/../../python TIDELOCK_RUN_DIR=$work timeout -k 5 40 \
  "$bin/mpiexec" -n 2 "${MPI4PY_PYTHON:?}" -B "$here/python_dropped_collective.py" "${2:-dropped}"
