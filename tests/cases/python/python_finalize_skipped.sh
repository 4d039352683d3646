#!/usr/bin/env bash
# usage: python_finalize_skipped.sh BIN [control]. The `code` module, pytest, IPython and tkinter set
# sys.last_value for exceptions that they catch. MPI.Finalize must still finalize. control: no exception.
# shellcheck source=../lib/common.sh
. "$(dirname "$0")/../lib/common.sh"
cat > model.py <<'END'
import code, os, sys
from mpi4py import MPI
code.InteractiveInterpreter().runsource("x = 1" if sys.argv[1:] else "1 / 0")
MPI.Finalize()
print(MPI.Is_finalized(), flush=True)
os._exit(0)
END
said=$(LD_LIBRARY_PATH=$BIN/../lib job -n 1 "${MPI4PY_PYTHON:?}" -B model.py ${control:+control} 2> /dev/null)
expect "True 0" "$said $?"
