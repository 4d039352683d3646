"""Rank 3 dies or gives up. Every survivor's reductions of objects must fail, with no revocation."""

import os
import signal
import sys

from mpi4py import MPI

import tidelock

world, how = MPI.COMM_WORLD, sys.argv[1]
comm = world
if how == "across":
    comm = world.Split(world.rank // 4).Create_intercomm(0, world, 4 - world.rank // 4 * 4)
if how != "first":
    comm.allreduce(1)
world.Barrier()
if world.rank == 3 and how == "finalize":
    MPI.Finalize()
    sys.exit()
if world.rank == 3:
    os.kill(os.getpid(), signal.SIGKILL)
classes = []
for _ in range(2):
    try:
        comm.allreduce(1)
    except MPI.Exception as error:
        classes.append(error.Get_error_class())
world.Create_group(world.group.Excl([3])).Barrier()
print(classes == [MPI.ERR_OTHER if how == "finalize" else tidelock.ERR_PROC_FAILED] * 2)
