#!/usr/bin/env bash
# A script replaces each of its particles, which leaves them all young to the collector.
# An Irecv must not then take time for each particle. "control" changes them in place.
# shellcheck source=../lib/common.sh
. "$(dirname "$0")/../lib/common.sh"
cat > model.py <<'END'
import sys, timeit
from array import array
from mpi4py import MPI

world, halo, edge = MPI.COMM_WORLD, array("d", [0]), array("d", [1])

def swap():
    request = world.Irecv(halo, 0)
    world.Send(edge, 0)
    request.Wait()

def microseconds():
    return round(min(timeit.repeat(swap, "gc.enable()", number=10, repeat=5)) * 1e5, 1)

particles = [[float(i), 0.0] for i in range(1000000)]
before = microseconds()
for i, (x, y) in enumerate(particles):
    if sys.argv[1]:
        particles[i][0] = x + 1
    else:
        particles[i] = [x + 1, y]
after = microseconds()
print(f"before={before} after={after}", file=sys.stderr)
print("slow" if after > 20 * before + 200 else "fast")
END
expect fast "$(LD_LIBRARY_PATH=$BIN/../lib job -n 1 "${MPI4PY_PYTHON:?}" model.py "$control")"
