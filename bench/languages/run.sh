#!/usr/bin/env bash
# Prints the nanoseconds that the same calls take from each language, on two ranks.
# Usage: run.sh PREFIX [MPIEXEC OPTIONS...]   PREFIX is a build folder, or another MPI's installation.
# Python is timed too if $MPI4PY_PYTHON names an interpreter that has mpi4py.
# State, mirrored windows and queues are timed where PREFIX has them.
set -euo pipefail

prefix=$(realpath "$1")
shift
sources=$(dirname "$(realpath "$0")")
scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT
cd "$scratch"
export LD_LIBRARY_PATH=$prefix/lib
mpiexec=("$prefix/bin/mpiexec" "$@" -n 2)

time_from_each_language() {
  "$prefix/bin/mpicc" -O2 "$sources/$1.c" -o c
  "$prefix/bin/mpifort" -O2 "$sources/$1.F90" -o mpi
  "$prefix/bin/mpifort" -O2 -DF08 "$sources/$1.F90" -o mpi_f08
  for program in c mpi mpi_f08; do
    "${mpiexec[@]}" "./$program" | sed "s/^/$program /"
  done
  if [[ -v MPI4PY_PYTHON ]]; then
    "${mpiexec[@]}" "$MPI4PY_PYTHON" -B "$sources/$1.py" | sed "s/^/python /"
  fi
}

time_from_each_language calls
if grep -qs MPIX_State_protect "$prefix/include/mpi-ext.h"; then
  PYTHONPATH=$sources/../../python time_from_each_language resilience
fi
