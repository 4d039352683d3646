"""Reads the health of three machines, before and after the last one drains."""

import time

from mpi4py import MPI

import tidelock

world = MPI.COMM_WORLD


def show():
    names = [tidelock.rank_health(world, rank).name for rank in range(world.size)]
    assert world.allgather(names) == [names] * world.size
    if world.rank == 0:
        print(*names, flush=True)


try:
    tidelock.rank_health(world, world.size)
except MPI.Exception as error:
    assert error.Get_error_class() == MPI.ERR_RANK
else:
    raise AssertionError("a rank that does not exist has a health")
show()
while tidelock.rank_health(world, 2) is not tidelock.Health.DRAINING:
    time.sleep(0.01)
show()
