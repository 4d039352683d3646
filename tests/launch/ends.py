"""Usage: ends.py early|late HOW [NUMBER]. The ends of ends.c that a script can have."""

import os
import sys

from mpi4py import MPI

import tidelock

when, how, number = sys.argv[1], sys.argv[2], int(sys.argv[3])
tidelock.state_restore(MPI.COMM_WORLD, "tide")
if when == "late":
    MPI.Finalize()
if how == "_exit":
    os._exit(number)
if how == "raise":
    os.kill(os.getpid(), number)
if how == "abort":
    MPI.COMM_WORLD.Abort(number)
if how == "throw":
    raise ValueError("the program's own")
sys.exit(number)
