#!/usr/bin/env bash
# usage: python_gc_threshold.sh BIN [control]. A script that has raised the collector's threshold
# must still have its cycles collected. control: Python's own threshold. Needs $MPI4PY_PYTHON.
# shellcheck source=../lib/common.sh
. "$(dirname "$0")/../lib/common.sh"
cat > model.py <<'END'
import gc, resource, sys
from mpi4py import MPI
if not sys.argv[1:]:
    gc.set_threshold(10000)
for step in range(3000):
    for _ in range(100):
        cycle = [bytearray(1000)]
        cycle.append(cycle)
    request = MPI.COMM_WORLD.Irecv(bytearray(8), 0)
    MPI.COMM_WORLD.Send(bytes(8), 0)
    request.Wait()
mib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
print("small" if mib < 100 else "large", mib, "MiB")
END
said=$(LD_LIBRARY_PATH=$BIN/../lib job -n 1 "${MPI4PY_PYTHON:?}" -B model.py ${control:+control})
expect small "${said%% *}" "$said"
