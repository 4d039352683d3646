"""Rank 0 evicts rank 1, and hears from the new rank that takes its place."""

from mpi4py import MPI

import tidelock

world = MPI.COMM_WORLD
if whole := tidelock.get_respawned():
    whole.send(f"rank {world.rank} of {world.size} is number {whole.rank}", 0)
elif world.rank == 1:
    world.sendrecv("ready", 0)
else:
    world.recv(source=1)
    tidelock.evict(world, 1)
    print(tidelock.respawn(world).recv(source=1))
