#!/usr/bin/env bash
# A subclass of MPI.Win frees its window when the script drops it.
# "control" keeps the window in an attribute instead.
# shellcheck source=../lib/common.sh
. "$(dirname "$0")/../lib/common.sh"
cat > model.py <<'END'
import resource, sys
from mpi4py import MPI

class Window(MPI.Win):
    def __del__(self):
        if self:
            self.Free()

class Holder:
    def __init__(self, memory):
        self.win = MPI.Win.Create(memory, comm=MPI.COMM_WORLD)

    def __del__(self):
        self.win.Free()

for _ in range(40):
    field = bytearray(b"x") * (8 << 20)
    win = Holder(field) if sys.argv[1] else Window.Create(field, comm=MPI.COMM_WORLD)
    if type(win) is MPI.Win:  # mpi4py 3 ignores the subclass
        win = Window(win)
    del win
print("leaks" if resource.getrusage(resource.RUSAGE_SELF).ru_maxrss > 200 << 10 else "frees")
END
expect frees "$(LD_LIBRARY_PATH=$BIN/../lib job -n 1 "${MPI4PY_PYTHON:?}" model.py "$control")"
