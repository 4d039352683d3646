#!/usr/bin/env bash
# A script ends in several ways, under a wrapper that hides its status, on a kernel that does not tell it either.
# The job must have the script's status.
# shellcheck source=../lib/common.sh
. "$(dirname "$0")/../lib/common.sh"
cc -shared -fPIC "$HERE/../ensemble/old_kernel.c" -o old.so || exit 2
statuses=()
for end in 'subprocess.run("false")' 'sys.exit(3)' 'MPI.Finalize(); os._exit(0)' 'MPI.Finalize(); os._exit(4)' \
  'MPI.Finalize(); os.execvp("true", ["true"])' 'MPI.Finalize(); 1 / 0' 'MPI.Finalize(); os.kill(os.getpid(), 9)'; do
  # shellcheck disable=SC2016
  LD_PRELOAD=$WORK/old.so LD_LIBRARY_PATH=$BIN/../lib job -n 1 sh -c '"$@" | tee log' sh \
    "${MPI4PY_PYTHON:?}" -Bc "import os, subprocess, sys; from mpi4py import MPI; $end" < /dev/null
  statuses+=($?)
done
expect "0 3 0 4 0 1 137" "${statuses[*]}"
