"""Ranks 0 and 1 save a checkpoint and lose their machine. Ranks 2 and 3 take it up."""

import os
import signal
from array import array

from mpi4py import MPI

import tidelock


def error_class_of(call, *arguments):
    try:
        call(*arguments)
    except MPI.Exception as error:
        return error.Get_error_class()
    return MPI.SUCCESS


world = MPI.COMM_WORLD
pair = world.Split(world.rank // 2)
cells = array("q", [0] * 100_000)
win = MPI.Win.Create(cells, 8, comm=pair)
saved = array("q", range(pair.rank, pair.rank + len(cells)))
if world.rank < 2:
    cells[:] = saved
    tidelock.checkpoint(win, "tidé", 1 << 40)
    if pair.rank == 0:
        os.kill(0, signal.SIGKILL)
    signal.pause()

assert error_class_of(world.recv, None, 0) == tidelock.ERR_PROC_FAILED
assert tidelock.restore(win, "tidé") == 1 << 40
assert cells == saved
request = tidelock.icheckpoint(win, "tidé", 7)
cells[0] = -1
request.Wait()
assert tidelock.restore(win, "tidé") == 7
assert cells == saved
assert error_class_of(tidelock.sync_checkpoint, "tidé") == MPI.ERR_UNSUPPORTED_OPERATION
tidelock.drop_checkpoint("tidé")
assert error_class_of(tidelock.restore, win, "tidé") == tidelock.ERR_NO_CHECKPOINT
assert error_class_of(tidelock.checkpoint, win, "a\0b", 0) == MPI.ERR_ARG
win.Free()
if pair.rank == 0:
    print("resumed")
