"""Rank 1's epoch on rank 2 passes its epoch on rank 0, whose owner holds the lock until then."""

from array import array

from mpi4py import MPI

import tidelock

world = MPI.COMM_WORLD
keys = ["mpix_assert_no_outside_news", "mpix_assert_independent_epochs"]
info = MPI.Info.Create()
for key in keys:
    info.Set(key, "true")
cells = array("q", [0])
win = MPI.Win.Create(cells, 8, info, world)
assert [win.Get_info().Get(key) for key in keys] == ["true", "true"]

if world.rank == 0:
    win.Lock(0)
world.Barrier()
if world.rank == 0:
    world.recv(source=1)
    win.Unlock(0)
elif world.rank == 1:
    seven = array("q", [7])
    for target in (0, 2):
        win.Lock(target)
        win.Put(seven, target)
        tidelock.unlock_begin(win, target)
    win.Unlock(2)
    world.send("passed", 0)
    win.Unlock(0)
world.Barrier()
found = world.gather(cells[0])
if found:
    print(found)
win.Free()
