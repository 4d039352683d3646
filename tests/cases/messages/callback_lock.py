# The same hang in plain mpi4py: one thread frees a communicator while another asks for its rank.
# With the argument "control" the communicator is not freed.
import faulthandler
import sys
import threading
from mpi4py import MPI

faulthandler.dump_traceback_later(15, exit=True)
world, finished = MPI.COMM_WORLD, threading.Event()


def ask_rank():
    while not finished.is_set():
        world.Get_rank()


thread = threading.Thread(target=ask_rank)
thread.start()
for _ in range(20):
    comm = world.Dup()
    comm.allreduce(1)
    if "control" not in sys.argv:
        comm.Free()
finished.set()
thread.join()
print("RESULT name=callback_lock ok=1")
