#!/usr/bin/env bash
# usage: python_numpy_rank.sh BIN [control]. $MPI4PY_PYTHON names an interpreter with mpi4py 3 or 4.
bin=$(realpath "$1") here=$(dirname "$(realpath "$0")") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
ulimit -c 0
LD_LIBRARY_PATH=$bin/../lib PYTHONPATH=$bin/../share/tidelock/python:$bin/../../python TIDELOCK_RUN_DIR=$work \
  setsid -w timeout -k 5 20 "$bin/mpiexec" -n 1 "${MPI4PY_PYTHON:?}" -B "$here/python_numpy_rank.py" "${@:2}" > "$work/said" 2>&1
status=$?
cat "$work/said"
grep -q '^RESULT' "$work/said" || echo "RESULT name=python_numpy_rank ok=0 status=$status"
((status == 0)) && grep -q ' ok=1' "$work/said"
