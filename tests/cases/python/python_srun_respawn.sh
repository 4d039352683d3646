#!/usr/bin/env bash
# usage: python_srun_respawn.sh BIN [control]. $MPI4PY_PYTHON names an interpreter with mpi4py.
# srun's tasks lack the setting that Tidelock gives their respawned peer. The control exports it.
# shellcheck disable=SC1091
HERE=$(dirname "$(realpath "$0")"); . "$HERE/../lib/lab.sh"; . "$HERE/../lib/slurm_site.sh"
unset MPI4PY_RC_FAST_REDUCE
[[ $2 == control ]] && export MPI4PY_RC_FAST_REDUCE=0
slurm 2
cat > model.py <<'END'
import os, tidelock
from mpi4py import MPI
world = tidelock.get_respawned()
if world == MPI.COMM_NULL:
    if MPI.COMM_WORLD.rank == 0:
        os.kill(os.getpid(), 9)
    world = tidelock.respawn(MPI.COMM_WORLD)
os.write(1, b"%d has %r\n" % (world.rank, os.environ.get("MPI4PY_RC_FAST_REDUCE")))
os.write(1, b"ranks %d\n" % world.allreduce(1))
END
at 1 env LD_LIBRARY_PATH="$BIN/../lib" PYTHONPATH="$BIN/../share/tidelock/python:$BIN/../../python" \
  timeout 15 srun -Q --mpi=pmi2 -N2 -n4 "${MPI4PY_PYTHON:?}" -B model.py > out
result python_srun_respawn $(($(grep -cx 'ranks 4' out) == 4)) "$(tr '\n' , < out)"
