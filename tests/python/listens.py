"""Rank 1 exits with a failure. Wildcards must get a timer's late message, and only then fail."""

import sys
import threading
from concurrent.futures import ThreadPoolExecutor

from mpi4py import MPI

world, beside = MPI.COMM_WORLD, sys.argv[1]
if world.rank == 1:
    sys.exit(2)
heard, endings = [], []


def listen():
    try:
        while True:
            heard.append(world.recv())
    except MPI.Exception as error:
        endings.append(error.Get_error_class())


pool = ThreadPoolExecutor(1)
if beside == "pool":
    pool.submit(int).result()
threading.Timer(5, world.send, ("late", 0)).start()  # a wait for rank 1 alone ends after 3 s
listeners = [] if beside == "pool" else [threading.Thread(target=listen)]
for listener in listeners:
    listener.start()
if beside != "joiner":
    listen()
for listener in listeners:
    listener.join()
assert set(endings) == {MPI.ERR_OTHER}
print(heard)
