# The manual's repair, with a target that comes out of a NumPy array. mpi4py takes such ranks.
import sys

from mpi4py import MPI

import tidelock

try:
    from numpy import int64
except ImportError:

    class int64:  # like NumPy's, it is no int but has __index__
        def __init__(self, value):
            self.value = value

        def __index__(self):
            return self.value

        __int__ = __index__


target = 0 if sys.argv[-1] == "control" else int64(0)
win = MPI.Win.Allocate(8, comm=MPI.COMM_WORLD)
win.Lock(target)
try:
    tidelock.reports(win, target)
    tidelock.repaired(win, target)
    tidelock.unlock_begin(win, target)
finally:
    win.Unlock(target)
tidelock.target_error(win, target)
tidelock.rank_state(MPI.COMM_WORLD, target)
tidelock.rank_health(MPI.COMM_WORLD, target)
print("RESULT name=python_numpy_rank ok=1")
