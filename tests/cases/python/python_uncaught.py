# Rank 1 leaves an exception that is not MPI's uncaught, with a receive pending. Python frees the
# buffer before mpi4py finalizes, and the message comes then. With "control" it waits first.
import sys
import time

from mpi4py import MPI

world = MPI.COMM_WORLD
SIZE = 64 << 20
if world.rank == 0:
    world.recv(source=1)
    time.sleep(0.5)
    world.Send(bytearray(SIZE), 1)
else:
    request = world.Irecv(bytearray(SIZE), 0)
    world.send("posted", 0)
    if sys.argv[-1] == "control":
        request.Wait()
    raise ValueError("the program's own")
