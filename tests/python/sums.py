"""Prints the sums and prefixes of numbers whose last digits depend on the brackets."""

import math
from array import array

from mpi4py import MPI

world = MPI.COMM_WORLD
mine = array("d", (math.sin(100 * world.rank + i) * 10 ** (i % 5) for i in range(20)))
total, prefix = array("d", mine), array("d", mine)
world.Allreduce(mine, total)
world.Scan(mine, prefix)
objects = [(world.allreduce(x), world.reduce(x, root=2), world.scan(x)) for x in mine]
results = world.gather((total, prefix, objects))
if results:
    print(results)
