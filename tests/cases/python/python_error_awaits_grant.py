# The manual's halo exchange with independent epochs, as gets. Rank 2 is dead. Rank 1 holds its own
# lock until rank 0 sends it a word, which a begun unlock allows. The control puts in place of gets.
import os
import signal
import sys
import time

from mpi4py import MPI

import tidelock

world = MPI.COMM_WORLD
info = MPI.Info.Create()
info.Set("mpix_assert_independent_epochs", "true")
win = MPI.Win.Allocate(8, 1, info, world)
if world.rank == 1:
    win.Lock(1)
    world.Send(b"x", 0)
    world.Recv(bytearray(1), 0)
    win.Unlock(1)
elif world.rank == 2:
    world.Recv(bytearray(1), 0)
    if sys.argv[-1] != "alive":
        os.kill(os.getpid(), signal.SIGKILL)
else:
    world.Recv(bytearray(1), 1)
    world.Send(b"x", 2)
    while sys.argv[-1] != "alive" and not tidelock.failed(win):
        time.sleep(0.01)
    halos = {1: bytearray(8), 2: bytearray(8)}
    began = time.monotonic()
    try:
        for target, halo in halos.items():
            win.Lock(target)
            (win.Put if sys.argv[-1] == "control" else win.Get)(halo, target)
            tidelock.unlock_begin(win, target)
        win.Unlock(2)
    except MPI.Exception:
        pass
    took = time.monotonic() - began
    world.Send(b"x", 1)
    win.Unlock(1)
    print(f"RESULT name=python_error_awaits_grant ok={int(took < 5)} seconds={took:.2f}")
win.Free()
