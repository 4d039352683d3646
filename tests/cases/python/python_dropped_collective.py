# An exception drops rank 1's request. Its buffer would go with it, but is kept to be looked at.
# With "control" the request is that of a receive.
import sys

from mpi4py import MPI

world = MPI.COMM_WORLD
control = sys.argv[-1] == "control"
if world.rank == 0:
    world.recv(source=1)
    world.Send(b"late", 1) if control else world.Ibcast(bytearray(b"late"), 0).Wait()
    world.send("sent", 1, tag=1)
else:
    buffer = bytearray(4)
    try:
        [world.Irecv(buffer, 0, 0) if control else world.Ibcast(buffer, 0), world.recv(source=2)]
    except MPI.Exception:
        world.send("dropped", 0)
    world.recv(source=0, tag=1)
    print(f"RESULT name=python_dropped_collective ok={int(buffer == bytes(4))}")
