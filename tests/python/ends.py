"""Rank 1 ends in the way that the argument names. Rank 0 has an idle thread, and waits for it."""

import sys
import threading
import time

from mpi4py import MPI

import tidelock

LONG = 32 << 20
world, how = MPI.COMM_WORLD, sys.argv[1]
if world.rank == 0:
    threading.Thread(target=time.sleep, args=(99,), daemon=True).start()
    world.recv(source=1, tag=1)
    time.sleep(0.5)  # until the other's interpreter has ended
    message = bytearray(LONG)
    try:
        if "blocking" in sys.argv:
            world.Recv(message, 1, tag=2)
        else:
            world.Irecv(message, 1, tag=2).Wait()
        world.Send(message, 1, tag=3)
        print("intact" if message == b"x" * LONG else "garbled")
    except MPI.Exception as error:
        known = {tidelock.ERR_PROC_FAILED: "failed", MPI.ERR_OTHER: "gave up"}
        print(known[error.Get_error_class()])
else:
    pending = world.Irecv(bytearray(LONG), 0, tag=3)
    world.send("ending", 0, tag=1)
    if how == "raise":
        raise ValueError("the program's own")
    if how == "exit":
        sys.exit(5)
    world.Isend(bytearray(b"x") * LONG, 0, tag=2).Free()
