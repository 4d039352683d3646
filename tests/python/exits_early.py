"""Each worker reports, and exits with status 1. Rank 0 takes the reports from any source."""

import sys
import time

from mpi4py import MPI

world = MPI.COMM_WORLD
if world.rank > 0:
    time.sleep(world.rank - 1)
    world.send(world.rank, 0)
    sys.exit(1)
print(sorted(world.recv() for _ in range(2)))
