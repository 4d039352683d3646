# After a rank dies, mpi4py's comm.allreduce raises at some survivors only. They revoke the
# communicator, as the guide says, but the others wait on mpi4py's private duplicate of it, which
# the revocation does not reach, and the job hangs.
import ctypes
import os
import signal
import sys
from array import array

from mpi4py import MPI

import tidelock  # noqa: F401

library = ctypes.CDLL(MPI.__file__)
world = MPI.COMM_WORLD
handle = ctypes.c_void_p(world.py2f())
signal.alarm(15)
try:
    for step in range(5):
        if step == 3 and world.rank == world.size - 1:
            os.kill(os.getpid(), signal.SIGKILL)
        if sys.argv[-1] == "control":
            world.Allreduce(MPI.IN_PLACE, array("d", [1.0]))
        else:
            world.allreduce(1.0)
except MPI.Exception as error:
    print(f"rank {world.rank} got class {error.Get_error_class()}, and revokes", flush=True)
    library.MPIX_Comm_revoke(handle)
new = ctypes.c_ssize_t()
library.MPIX_Comm_shrink(handle, ctypes.byref(new))
survivors = MPI.Intracomm(MPI.Comm.f2py(new.value))
ok = survivors.size == world.size - 1
if survivors.rank == 0:
    print(f"RESULT name=python_allreduce ok={int(ok)} survivors={survivors.size}")
sys.exit(not ok)
