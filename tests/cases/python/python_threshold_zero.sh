#!/usr/bin/env bash
# gc.set_threshold(0) turns the collector off, as gc.disable() does with "control". Requests must stay cheap.
# Needs $MPI4PY_PYTHON.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
cat > model.py <<'END'
import gc, sys, time
from mpi4py import MPI
gc.disable() if sys.argv[1:] else gc.set_threshold(0)
mesh = [[cell] for cell in range(300000)]
start = time.process_time()
for step in range(2000):
    request = MPI.COMM_WORLD.Irecv(bytearray(8), 0)
    MPI.COMM_WORLD.Send(bytes(8), 0)
    request.Wait()
took = time.process_time() - start
print("fast" if took < 1 else "slow", round(took, 3), "s")
END
said=$(LD_LIBRARY_PATH=$BIN/../lib job -n 1 "${MPI4PY_PYTHON:?}" -B model.py ${control:+control})
expect fast "${said%% *}" "$said"
