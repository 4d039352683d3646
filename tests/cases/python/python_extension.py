"""Compiled code calls MPI within a Python script. CDLL gives up the GIL, and PyDLL keeps it."""

import ctypes
import sys
import threading
import time

from mpi4py import MPI

form, control = sys.argv[1], sys.argv[-1] == "control"
free, held = ctypes.CDLL("./extension.so"), ctypes.PyDLL("./extension.so")
world = MPI.COMM_WORLD
if form == "gets":  # control: mpi4py makes the calls
    objects = [[i] for i in range(500000)]
    win = MPI.Win.Allocate(8000, 8, comm=world)
    began = time.monotonic()
    if world.rank == 0:
        win.Lock(1)
        cells = [bytearray(8) for _ in range(200 if control else 0)]
        for cell in cells:
            win.Get(cell, 1)
        free.fetch(ctypes.c_void_p(MPI._handleof(win)), 200 - len(cells))
        win.Unlock(1)
    win.Free()
elif form == "busy":  # control: the main thread sleeps
    began = time.monotonic()
    sys.setswitchinterval(1000)  # no thread loses the GIL unless it gives it up
    solver = threading.Thread(target=free.exchange, args=(1000,))
    solver.start()
    while held.count_exchanges() < 1000:
        if control:
            time.sleep(0.01)
else:  # "mutex"; control: the getter gives up the GIL too
    began = time.monotonic()
    solver = threading.Thread(target=free.step)
    solver.start()
    while not free.is_stepping():
        time.sleep(0.001)
    (free if control else held).read_state()
    solver.join()
took = time.monotonic() - began
if world.rank == 0:
    print("fast" if took < 1.5 else "slow", f"{took:.3f} s")
