"""Adds to a mirrored window from Python."""

import array

from mpi4py import MPI

import tidelock

world = MPI.COMM_WORLD


def refused(*arguments):
    try:
        tidelock.open_window(*arguments)
    except MPI.Exception as error:
        return error.Get_error_class()


assert refused("total\0", 16) == MPI.ERR_ARG
assert refused("total", 2**64 + 16) == MPI.ERR_SIZE
assert refused("total", 16, 0) == MPI.ERR_DISP
win = tidelock.open_window("total", 16, 8)
total = array.array("q", [0])
win.Lock(0)
win.Accumulate(array.array("q", [world.rank + 1]), 0, target=(1, 1, MPI.INT64_T))
win.Unlock(0)
world.Barrier()
win.Lock(0, MPI.LOCK_SHARED)
assert tidelock.reports(win, 0) == []
win.Get(total, 0, target=(1, 1, MPI.INT64_T))
win.Unlock(0)
win.Free()
if world.rank == 0:
    print(total[0])
