"""Saves, offers, restores and reads arrays that only the module keeps alive."""

from array import array
from unittest import TestCase


from mpi4py import MPI

import tidelock

world = MPI.COMM_WORLD
cells = array("q", range(world.rank, world.rank + 100_000))
saved = cells[:]
tidelock.state_protect("célls", cells)
tidelock.state_protect("unnamed", bytearray(b"abc" * 100_000))
tidelock.state_protect("empty", bytearray())
assert tidelock.state_restore(world, "tide") == tidelock.STEP_NONE
tidelock.state_save(world, "tide", 1 << 40)
cells[0] = -1
assert tidelock.state_restore(world, "tide") == 1 << 40 and cells == saved
tidelock.state_offer(world, "tide", 7)
cells[0] = -1
assert tidelock.state_restore(world, "tide") == 7 and cells == saved

part = bytearray(4)
assert tidelock.state_read("tide", 2, "unnamed", part, offset=1) == (299_999, 7) and part == b"bcab"

for unfit in (b"read only", memoryview(cells)[::2]):
    with TestCase().assertRaises(ValueError):
        tidelock.state_protect("unfit", unfit)
del unfit
with TestCase().assertRaises(BufferError):
    cells.append(0)
tidelock.state_protect("célls", None)
cells.append(0)
with TestCase().assertRaisesRegex(MPI.Exception, "'célls' was saved"):
    tidelock.state_restore(world, "tide")
if world.rank == 0:
    print("restored")
