#!/bin/sh
# An uncaught exception with a message pending must end its rank with status 1, and not crash it.
# $MPI4PY_PYTHON names an interpreter whose mpi4py uses the standard ABI.
bin=$(cd "$1" && pwd) here=$(cd "$(dirname "$0")" && pwd) work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
ulimit -c 0
LD_LIBRARY_PATH=$bin/../lib PYTHONPATH=$bin/../share/tidelock/python:$bin/../../python TIDELOCK_RUN_DIR=$work timeout -k 5 40 \
  "$bin/mpiexec" -n 2 "${MPI4PY_PYTHON:?}" -B "$here/python_uncaught.py" "${2:-pending}" >"$work/output" 2>&1
status=$? ok=0
cat "$work/output"
[ "$status" = 1 ] && grep -q ValueError "$work/output" && ! grep -qiE 'signal|SIG[A-Z]|segmentation' "$work/output" && ok=1
echo "RESULT name=python_uncaught ok=$ok status=$status"
