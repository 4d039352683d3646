#!/bin/sh
# A wait for a rank that gave up must end, though the process has a thread that never calls MPI. The control has none.
bin=$(cd "$1" && pwd) here=$(cd "$(dirname "$0")" && pwd)
LD_LIBRARY_PATH=$bin/../lib "$bin/mpiexec" --timeout 8 -n 2 "${MPI4PY_PYTHON:?}" -B "$here/python_idle_thread.py" "${2:-idle}" | grep RESULT
