"""Rank 1 exits early, in a script that calls MPI.Finalize itself. Rank 0 waits for it."""

import atexit
import sys

from mpi4py import MPI

if sys.argv[1] == "atexit":
    atexit.register(MPI.Finalize)
try:
    if MPI.COMM_WORLD.rank == 1:
        sys.exit(5)
    MPI.COMM_WORLD.Barrier()
except MPI.Exception as error:
    print(error.Get_error_class() == MPI.ERR_OTHER)
finally:
    if sys.argv[1] == "finally":
        MPI.Finalize()
