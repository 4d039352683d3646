#!/bin/sh
# python_patient.sh BIN [exception]: a script that makes errors fatal, as languages.md shows, rides out a cut of 7 s.
# With "exception", mpi4py's default, it gets an error.
. "$(dirname "$0")/../lib/hosts.sh"
cat > model.py <<'END'
import os, sys, time
import mpi4py
mpi4py.rc.errors = sys.argv[1]
from mpi4py import MPI

win = MPI.Win.Allocate(1, comm=MPI.COMM_WORLD)
if MPI.COMM_WORLD.rank == 0:
    print("ready", flush=True)
    while not os.path.exists("cut"):
        time.sleep(0.01)
    win.Lock(1)
    win.Put(b"x", 1)
    win.Unlock(1)
    print(f"RESULT name=python_patient ok={os.path.exists('healed'):d}")
win.Free()
END
make_hosts 2
export LD_LIBRARY_PATH="$BIN/../lib"
start_job 60 -n 2 "${MPI4PY_PYTHON:?}" -B model.py "${2:-fatal}"
drop_both_ways 2 ''
touch cut
sleep 7
touch healed
heal
wait
cat out.*
grep -q ' ok=1' out.* && ! grep -qvx 0 status.*
