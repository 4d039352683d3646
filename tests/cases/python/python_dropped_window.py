# A death raises an error that leaves the function which made a window. Both survivors live on.
# Rank 1, which has met no error, reads back its saved strip, and then puts another.
import os
import signal
import sys
from array import array

from mpi4py import MPI

world = MPI.COMM_WORLD
CELLS = 1000


def neighbour(win):
    win.Lock(0)
    win.Put(strip := array("d", [42]) * CELLS, 0)
    win.Unlock(0)
    world.Send(b"x", 2)
    world.Recv(bytearray(1), 0)
    lost = 0
    try:  # an error would be a right answer too
        win.Lock(0)
        win.Get(back := array("d", [0]) * CELLS, 0)
        win.Unlock(0)
        lost = CELLS - back.count(42)
        win.Lock(0)
        win.Put(strip, 0)
        win.Unlock(0)
    except MPI.Exception:
        pass
    world.Send(array("i", [lost]), 0)


def run():
    if sys.argv[-1] == "control":
        win = MPI.Win.Allocate(8 * CELLS, 8, comm=world)
    else:
        state = array("d", [0]) * CELLS
        win = MPI.Win.Create(state, 8, comm=world)
    if world.rank == 2:
        world.Recv(bytearray(1), 1)
        os.kill(os.getpid(), signal.SIGKILL)
    neighbour(win) if world.rank == 1 else world.Recv(bytearray(1), 2)


try:
    run()
except MPI.Exception:
    pass
if world.rank == 0:
    fields = [array("d", [1]) * CELLS for _ in range(200)]
    world.Send(b"x", 1)
    world.Recv(lost := array("i", [0]), 1)
    spoiled = sum(field.count(42) for field in fields)
    ok = lost[0] == spoiled == 0
    print(f"RESULT name=python_dropped_window ok={int(ok)} lost={lost[0]} spoiled={spoiled}")
