"""Rank 0 begins a get from a rank whose machine it has paused, and only then resumes it."""

import os
import signal
from array import array
from pathlib import Path

from mpi4py import MPI

world = MPI.COMM_WORLD
win = MPI.Win.Create(array("i", [7]), 4, comm=world)
engine = world.bcast(os.getppid(), 1)
if world.rank == 0:
    got = array("i", [0])
    win.Lock(1, MPI.LOCK_SHARED)
    os.kill(engine, signal.SIGSTOP)
    try:
        while "(stopped)" not in Path(f"/proc/{engine}/status").read_text():
            pass
        request = win.Rget(got, 1)
        early = request.Test()
    finally:
        os.kill(engine, signal.SIGCONT)
    request.Wait()
    win.Unlock(1)
    print(early, got[0])
win.Free()
