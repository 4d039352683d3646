#!/usr/bin/env bash
# Two exceptions that must fail no rank. A task's own MPI error ends a thread of the script's, which
# was reading a pool's results. And a console has caught one before the script finalizes at its exit.
# shellcheck source=../lib/common.sh
. "$(dirname "$0")/../lib/common.sh"
cat > pool.py <<'END'
import threading
from mpi4py import MPI
from mpi4py.futures import MPICommExecutor

def task(_):
    raise MPI.Exception(MPI.ERR_NO_SUCH_FILE)

with MPICommExecutor() as pool:
    if pool:
        thread = threading.Thread(target=lambda: list(pool.map(task, [1])))
        thread.start()
        thread.join()
        print(pool.submit(abs, -1).result())
END
cat > console.py <<'END'
import atexit, code, os
from mpi4py import MPI

def leave():
    MPI.Finalize()
    print(MPI.Is_finalized(), flush=True)
    os._exit(0)

code.InteractiveConsole().push("1 / 0")
atexit.register(leave)
END
run() { LD_LIBRARY_PATH=$BIN/../lib job -n "$1" "${MPI4PY_PYTHON:?}" -B "$2" 2> err; echo $?; }
expect "1 0 True 0" "$({ run 2 pool.py; run 1 console.py; } | xargs)"
