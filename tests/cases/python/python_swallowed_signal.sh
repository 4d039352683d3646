#!/usr/bin/env bash
# A script moves its particles, and swaps halos until the handler of a signal raises an exception.
# No MPI call may swallow that exception. "control" has few particles.
# shellcheck source=../lib/common.sh
. "$(dirname "$0")/../lib/common.sh"
cat > model.py <<'END'
import signal, sys
from array import array
from mpi4py import MPI

particles = [[float(i), 0.0] for i in range(int(sys.argv[1]))]
for i, (x, y) in enumerate(particles):
    particles[i] = [x + 1, y]

def on_signal(*_):
    global was_raised
    was_raised = True
    sys.exit(75)

signal.signal(signal.SIGALRM, on_signal)
halo, edge, swallowed = array("d", [0]), array("d", [1]), 0
for tag in range(10):
    was_raised = False
    try:
        signal.setitimer(signal.ITIMER_REAL, 0.02)
        while not was_raised:
            request = MPI.COMM_WORLD.Irecv(halo, 0, tag)
            MPI.COMM_WORLD.Send(edge, 0, tag)
            request.Wait()
        swallowed += 1
    except SystemExit:
        pass
print(f"swallowed={swallowed}")
END
particles=100000
[[ $control ]] && particles=100
expect swallowed=0 "$(LD_LIBRARY_PATH=$BIN/../lib job -n 1 "${MPI4PY_PYTHON:?}" model.py $particles)"
