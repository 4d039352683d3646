#!/usr/bin/env bash
# The main thread lets go of a buffer whose end waits, and another thread's unlock comes meanwhile.
# That thread must be able to resize its own buffer after the unlock.
# shellcheck source=../lib/common.sh
. "$(dirname "$0")/../lib/common.sh"
cat > model.py <<'END'
import threading
from mpi4py import MPI

ending, tried = threading.Event(), threading.Event()
win = MPI.Win.Allocate(8, 1, comm=MPI.COMM_WORLD)

class Slow(bytearray):
    def __del__(self):
        ending.set()
        tried.wait(30)

def resize(buffers):
    ending.wait(30)
    win.Lock(1, MPI.LOCK_SHARED)
    win.Unlock(1)
    try:
        for buffer in buffers:
            buffer.append(0)
        print("resized" if ending.is_set() else "never ended")
    except BufferError:
        print("exported")
    tried.set()

if MPI.COMM_WORLD.rank == 0:
    buffers = bytearray(8), bytearray(8)
    thread = threading.Thread(target=resize, args=(buffers,))
    thread.start()
    win.Lock(1, MPI.LOCK_SHARED)
    win.Get(buffers[0], 1)
    win.Get(Slow(8), 1)
    win.Get(buffers[1], 1)
    win.Unlock(1)
    thread.join()
MPI.COMM_WORLD.Barrier()
win.Free()
END
expect resized "$(LD_LIBRARY_PATH=$BIN/../lib job -n 2 --machines 2 "${MPI4PY_PYTHON:?}" model.py)"
