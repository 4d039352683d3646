#!/usr/bin/env bash
# The script's own reduction runs while rank 0 waits in Create. The script then drops the window,
# whose memory must live on. Only from version 4 on does mpi4py make a window of the script's class.
# With "freeze" the reduction also hides all objects from the collector.
# shellcheck source=../lib/common.sh
. "$(dirname "$0")/../lib/common.sh"
how=${options[0]} options=()
cat > model.py <<'END'
import gc, sys, weakref
from mpi4py import MPI

class Halo(MPI.Win): pass
class Cells(bytearray): pass

comm = MPI.COMM_WORLD
side = comm.Dup()
idle = MPI.Op.Create(lambda *_: sys.argv[1] == "freeze" and gc.freeze(), commute=True)
cells = Cells(4096)
watch = weakref.ref(cells)
if comm.rank == 1:
    comm.recv(source=0)
total = bytearray(4)
reduction = side.Iallreduce(MPI.IN_PLACE, [total, MPI.INT], idle)
if comm.rank == 0:
    comm.send(None, 1)
else:
    reduction.Wait()
halo = Halo.Create(cells, comm=comm)
reduction.Wait()
del halo, cells
comm.Barrier()
if comm.rank == 0:
    print("freed" if watch() is None else "kept")
END
expect kept "$(LD_LIBRARY_PATH=$BIN/../lib job -n 2 "${MPI4PY_PYTHON:?}" -B model.py "$how")"
