"""See python_idle_thread.sh."""

import sys
import threading
import time

from mpi4py import MPI

world = MPI.COMM_WORLD
if "control" not in sys.argv:  # as a BLAS pool or a progress bar would
    threading.Thread(target=time.sleep, args=(99,), daemon=True).start()
if world.rank == 1:
    if "exit" in sys.argv:
        sys.exit(5)
    world.Send(b"", 99)  # an uncaught MPI error
try:
    world.irecv(source=1).wait()
except MPI.Exception:
    print("RESULT name=python_idle_thread ok=1")
