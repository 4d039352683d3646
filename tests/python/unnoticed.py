"""A script must not notice that the library keeps its buffers."""

import gc
import sys
import threading
import time

from mpi4py import MPI

world = MPI.COMM_WORLD


def fetch_and_grow(win: MPI.Win) -> None:
    strip = bytearray(1)
    for _ in range(50):
        win.Lock(1 - world.rank)
        win.Get([strip, 1], 1 - world.rank)
        win.Unlock(1 - world.rank)
        strip.append(0)
    print("fine")


def receive(count: int) -> float:
    """Returns the processor time that it took."""
    began = time.process_time()
    for _ in range(count):
        request = world.Irecv(bytearray(1), world.rank)
        world.Send(b"x", world.rank)
        request.Wait()
    return time.process_time() - began


if sys.argv[1] == "thread":
    worker = threading.Thread(target=fetch_and_grow, args=[MPI.Win.Allocate(1, comm=world)])
    worker.start()
    worker.join()
else:
    usual = receive(5000)
    gc.disable()
    particles = [[] for _ in range(200_000)]
    print("fine" if receive(5000) < 30 * usual else "slow")
