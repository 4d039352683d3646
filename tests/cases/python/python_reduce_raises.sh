#!/usr/bin/env bash
# usage: python_reduce_raises.sh BIN [control]. Needs $MPI4PY_PYTHON.
# One rank's object cannot be added, and all catch the TypeError. control: all can be added.
# shellcheck source=../lib/common.sh
. "$(dirname "$0")/../lib/common.sh"
cat > model.py <<'END'
import sys
from mpi4py import MPI
world = MPI.COMM_WORLD
try:
    world.allreduce(None if world.rank == 1 and not sys.argv[1:] else 1)
except TypeError:
    pass
if world.allreduce(1) == 4 and world.rank == 0:
    print("good")
END
expect good "$(LD_LIBRARY_PATH=$BIN/../lib LIMIT=12 job -n 4 "${MPI4PY_PYTHON:?}" -B model.py ${control:+control})"
