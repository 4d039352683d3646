"""Writes a log and a line of output, and then aborts or meets a fatal error."""

import sys

from mpi4py import MPI

log = open("run.log", "w")
print("the reason", file=log)
print("the reason")
if sys.argv[1] == "abort":
    MPI.COMM_WORLD.Abort(7)
MPI.COMM_WORLD.Set_errhandler(MPI.ERRORS_ARE_FATAL)
MPI.COMM_WORLD.Send(b"", 99)
