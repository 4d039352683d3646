#!/usr/bin/env bash
# usage: python_polls_past_exit.sh BIN [control]. Needs $MPI4PY_PYTHON.
# A worker reports and exits with 2, while the master still polls for a slow one. control: it exits with 0.
# shellcheck source=../lib/common.sh
. "$(dirname "$0")/../lib/common.sh"
cat > model.py <<'END'
import sys, time
from mpi4py import MPI
world = MPI.COMM_WORLD
if world.rank > 0:
    time.sleep(6 * (world.rank - 1))
    world.send("result", 0)
    sys.exit(2 if world.rank == 1 and not sys.argv[1:] else 0)
results = []
while len(results) < 2:
    results += [world.recv(source=worker) for worker in (1, 2) if world.iprobe(worker)]
    time.sleep(0.01)
print("good")
END
expect good "$(LD_LIBRARY_PATH=$BIN/../lib LIMIT=12 job -n 3 "${MPI4PY_PYTHON:?}" -B model.py ${control:+control})"
