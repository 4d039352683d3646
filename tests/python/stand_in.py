"""Rank 1 dies, and rank 2 takes its place and wakes rank 0 with a write."""

import os
import signal
import time
from array import array

from mpi4py import MPI

import tidelock

world = MPI.COMM_WORLD
cells = array("q", [0])
win = MPI.Win.Create(cells, 8, comm=world)
group = world.Split(0 if world.rank < 2 else MPI.UNDEFINED)
world.Barrier()


def await_that(ready):
    events = 0
    while not ready():
        events = tidelock.await_event(win, events)


if world.rank == 0:
    group.Set_name("the pair")
    while not os.path.exists("spares_have_called"):
        time.sleep(0.01)
    time.sleep(1)  # within which a spare that has called counts as waiting
    world.send("die", 1)
    await_that(lambda: tidelock.rank_state(world, 1) == tidelock.State.FAILED)
    whole = tidelock.replace(group, world)
    await_that(lambda: cells[0] == 7)
    print(whole.recv(source=1))
elif world.rank == 1:
    world.recv(source=0)
    os.kill(os.getpid(), signal.SIGKILL)
elif whole := tidelock.spare(world):
    seven = array("q", [7])
    win.Lock(0)
    win.Put(seven, 0)
    tidelock.unlock_begin(win, 0)
    win.Unlock(0)
    whole.send(f"rank {world.rank} is number {whole.rank} of {whole.Get_name()}", 0)
