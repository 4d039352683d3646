#!/usr/bin/env bash
# usage: python_listener.sh BIN [control]. Needs $MPI4PY_PYTHON.
# A thread awaits its own rank's message after the only worker has exited with 2. control: with 0.
# shellcheck source=../lib/common.sh
. "$(dirname "$0")/../lib/common.sh"
cat > model.py <<'END'
import sys, threading
from mpi4py import MPI
world = MPI.COMM_WORLD
if world.rank == 1:
    sys.exit(0 if sys.argv[1:] else 2)
has_ended = threading.Event()
def send_late():
    if not sys.argv[1:]:
        try:
            world.recv(source=1)
        except MPI.Exception:
            pass  # the exit is known here, however long it took
    if not has_ended.wait(25):
        world.send("good", 0)
threading.Thread(target=send_late).start()
try:
    print(world.recv())
finally:
    has_ended.set()
END
expect good "$(LD_LIBRARY_PATH=$BIN/../lib job -n 2 "${MPI4PY_PYTHON:?}" -B model.py ${control:+control})"
