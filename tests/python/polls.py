"""Rank 3 exits with a failure. The others poll for it, or wait beside an idle thread."""

import sys
import threading
import time

from mpi4py import MPI

world = MPI.COMM_WORLD
pair = world.Split(world.rank // 2)
threading.Thread(target=time.sleep, args=(99,), daemon=True).start()
if world.rank == 3:
    sys.exit(5)
try:
    if world.rank == 2:
        pair.recv()
    has_come = world.Irecv(bytearray(1), 3).Test if world.rank else lambda: world.Probe(3)
    while not has_come():
        time.sleep(0.01)
except MPI.Exception as error:
    print(error.Get_error_class() == MPI.ERR_OTHER)
