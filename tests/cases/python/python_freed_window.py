"""A rank whose script has ended by an exception or by sys.exit must not serve freed memory.

Rank 0 saves a strip in rank 1's window, and reads it back until it is told of a loss. Rank 1's
model then fails. Every read that succeeds must give the saved strip. With `control`, the window's
memory comes from MPI.
"""

import array
import sys
import time

from mpi4py import MPI

CELLS = 1000
ending, control = sys.argv[1], "control" in sys.argv
world = MPI.COMM_WORLD


def model():
    if control:
        win = MPI.Win.Allocate(8 * CELLS, 8, comm=world)
    else:
        win = MPI.Win.Create(array.array("d", [1.0]) * CELLS, 8, comm=world)
    strip = array.array("d", [7.0]) * CELLS
    if world.rank == 0:
        win.Lock(1)
        win.Put(strip, 1)
        win.Unlock(1)
    world.Barrier()
    if world.rank == 1:
        world.Recv(bytearray(), 0)
        time.sleep(0.3)
        if ending == "exit":
            sys.exit("the time step is too long")
        raise FloatingPointError("the model blew up")

    got, right, wrong, error, sample = array.array("d", strip), 0, 0, 0, ""
    deadline = time.monotonic() + 2
    try:
        while time.monotonic() < deadline:
            win.Lock(1)
            try:
                win.Get(got, 1)
            finally:
                win.Unlock(1)
            right, wrong = right + (got == strip), wrong + (got != strip)
            if right + wrong == 1:
                world.Send(b"", 1)
            if got != strip:
                sample = ",".join(f"{value:.3g}" for value in got[:5])
    except MPI.Exception as cause:
        error = cause.Get_error_class()
    print(
        f"RESULT name=python_freed_window ok={int(wrong == 0 < right)} right={right} "
        f"wrong={wrong} error={error} read={sample}",
        flush=True,
    )


model()
