"""Writes a tiled field with mpi4py, and checks the file without it."""

from array import array
from pathlib import Path

from mpi4py import MPI

world = MPI.COMM_WORLD
me, ranks = world.rank, world.size
tile = MPI.INT.Create_subarray([3, 4 * ranks], [3, 4], [0, 4 * me]).Commit()
file = MPI.File.Open(world, "field", MPI.MODE_CREATE | MPI.MODE_RDWR)
file.Set_view(0, MPI.INT, tile)
file.Write_all(array("i", (4 * (row * ranks + me) + i for row in range(3) for i in range(4))))
file.Close()
if me == 0:
    print(Path("field").read_bytes() == array("i", range(12 * ranks)).tobytes())
