"""Rank 2 dies, and rank 1 does not catch its error. Rank 0 is waiting for rank 1."""

import os
import signal

from mpi4py import MPI

import tidelock

world = MPI.COMM_WORLD
if world.rank == 2:
    world.recv(source=0)
    world.recv(source=1)
    os.kill(os.getpid(), signal.SIGKILL)
world.send("ready", 2)
try:
    world.recv(source=world.rank + 1)
except MPI.Exception as error:
    if world.rank == 1:
        raise
    print(error.Get_error_class() == tidelock.ERR_PROC_FAILED)
