#!/usr/bin/env bash
# srun starts a script of mpi4py on two nodes, and a killed rank is respawned.
HERE=$(dirname "$(realpath "$0")"); . "$HERE/../lib/lab.sh"; . "$HERE/../lib/slurm_site.sh"
slurm 2
cat > model.py <<'END'
import os, sys, tidelock
from mpi4py import MPI
world = MPI.COMM_WORLD
if tidelock.get_respawned() != MPI.COMM_NULL:
    world = tidelock.get_respawned()
elif sys.argv[1:]:
    if world.rank == 0:
        os.kill(os.getpid(), 9)
    world = tidelock.respawn(world)
os.write(1, b"ranks %d\n" % world.allreduce(1))
END
direct() { at 1 env LD_LIBRARY_PATH="$BIN/../lib" PYTHONPATH="$BIN/../share/tidelock/python:$BIN/../../python" timeout 30 srun -Q --mpi=pmi2 -N2 -n4 "${MPI4PY_PYTHON:?}" -B model.py "$@" >> out; }
direct; status=$?
direct kill
result python_srun $((status == 0 && $(grep -cx 'ranks 4' out) == 8)) "$(cat out)"
