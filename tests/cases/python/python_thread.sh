#!/usr/bin/env bash
# No fault. A Python thread that makes no MPI call must not get exceptions from the main thread's saves and results. The control has no such thread.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"
export LD_LIBRARY_PATH=$BIN/../lib PYTHONPATH=$BIN/../share/tidelock/python:$BIN/../../python
expect "errors 0" "$(job -n 1 "$MPI4PY_PYTHON" -B "$HERE/python_thread.py" ${control:+alone} 2>&1)"
