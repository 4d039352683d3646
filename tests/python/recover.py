"""Rank 1 dies holding rank 0's lock. Rank 2 reads the report through the tidelock module."""

import os
import signal
from array import array

from mpi4py import MPI

import tidelock


def error_class_of(*calls):
    """Makes every call, and returns the class of the last error."""
    found = MPI.SUCCESS
    for call in calls:
        try:
            call()
        except MPI.Exception as error:
            found = error.Get_error_class()
    return found


def die_holding_the_lock():
    win.Lock(0)
    win.Put(array("q", [7]), 0, target=0)
    win.Flush(0)
    win.Put(array("q", [8, 9]), 0, target=4)
    # A read that has returned shows that the write before it arrived, without saving it.
    win.Rget(array("q", [0]), 0, target=0).Wait()
    world.send("locked", 2)
    os.kill(os.getpid(), signal.SIGKILL)


def repair():
    assert world.recv(source=1) == "locked"
    cells = array("q", [-1] * 8)
    told = error_class_of(lambda: win.Lock(0), lambda: win.Get(cells, 0), lambda: win.Unlock(0))
    assert told == tidelock.ERR_LOCK_RECLAIMED, told

    win.Lock(0)
    found = tidelock.reports(win, 0)
    assert found == [(1, tidelock.Cause.FAILED, [(32, 16, 0)])], found
    win.Put(array("q", [0, 0]), 0, target=found[0].ranges[0].offset // 8)
    tidelock.repaired(win, 0)
    win.Get(cells, 0)
    win.Unlock(0)
    assert list(cells) == [7, 0, 0, 0, 0, 0, 0, 0], cells
    assert tidelock.reports(win, 0) == []

    win.Lock_all()
    lost = error_class_of(lambda: win.Get(cells, 0), lambda: win.Get(cells, 1), win.Unlock_all)
    assert lost == tidelock.ERR_PROC_FAILED, lost
    assert [tidelock.target_error(win, rank) for rank in (0, 1)] == [MPI.SUCCESS, lost]
    assert tidelock.failed(win) == [1]
    assert error_class_of(lambda: tidelock.reports(win, 99)) == MPI.ERR_RANK

    tidelock.revoke(win)
    assert error_class_of(lambda: win.Lock(0), lambda: win.Unlock(0)) != MPI.SUCCESS
    assert error_class_of(lambda: win.Lock(2)) == tidelock.ERR_REVOKED
    world.send("repaired", 0)
    print("repaired")


world = MPI.COMM_WORLD
win = MPI.Win.Create(array("q", [0] * 8), 8, comm=world)
world.Barrier()
[lambda: world.recv(source=2), die_holding_the_lock, repair][world.rank]()
win.Free()
