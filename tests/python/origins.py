"""Rank 0 sleeps until the others have written, and then until one that has died would write."""

import os
import signal
from array import array

from mpi4py import MPI

import tidelock

world = MPI.COMM_WORLD
world.Set_errhandler(MPI.ERRORS_RETURN)
cells = array("q", [0] * world.size)
win = MPI.Win.Create(cells, 8, comm=world)
if world.rank == 0:
    events = 0
    while late := [origin for origin in (1, 2) if cells[origin] == 0]:
        events = tidelock.await_origins(win, late, events)
    world.send("read", 2)
    try:
        while True:
            events = tidelock.await_origins(win, [2], events)
    except MPI.Exception as error:
        print(list(cells), error.Get_error_class() == tidelock.ERR_PROC_FAILED)
else:
    win.Lock(0)
    win.Put(array("q", [7]), 0, world.rank)
    win.Unlock(0)
    if world.rank == 2:
        world.recv(source=0)
        os.kill(os.getpid(), signal.SIGKILL)
win.Free()
