#!/usr/bin/env bash
# usage: python_dropped_persistent.sh BIN [control]. Needs $MPI4PY_PYTHON.
# Inactive persistent requests that the script drops must not keep their buffers. control: it frees them.
# shellcheck source=../lib/common.sh
. "$(dirname "$0")/../lib/common.sh"
cat > model.py <<'END'
import resource, sys
from mpi4py import MPI
for step in range(300):
    requests = [MPI.COMM_SELF.Recv_init(bytearray(500000), 0), MPI.COMM_SELF.Send_init(bytearray(b"x") * 500000, 0)]
    MPI.Prequest.Startall(requests)
    MPI.Request.Waitall(requests)
    for request in requests if sys.argv[1:] else ():
        request.Free()
mib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
print("good" if mib < 100 else f"{mib} MiB")
END
expect good "$(LD_LIBRARY_PATH=$BIN/../lib LIMIT=12 job -n 1 "${MPI4PY_PYTHON:?}" -B model.py ${control:+control})"
