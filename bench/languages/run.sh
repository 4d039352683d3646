#!/usr/bin/env bash
# Prints the nanoseconds that the same calls take from each language, on two ranks.
# Usage: run.sh PREFIX [MPIEXEC OPTIONS...]   PREFIX is a build folder, or another MPI's installation.
# Python is timed too if $MPI4PY_PYTHON names an interpreter that has mpi4py.
set -euo pipefail

prefix=$(realpath "$1")
shift
sources=$(dirname "$(realpath "$0")")
scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT
cd "$scratch"
export LD_LIBRARY_PATH=$prefix/lib
mpiexec=("$prefix/bin/mpiexec" "$@" -n 2)

"$prefix/bin/mpicc" -O2 "$sources/calls.c" -o c
"$prefix/bin/mpifort" -O2 "$sources/calls.F90" -o mpi
"$prefix/bin/mpifort" -O2 -DF08 "$sources/calls.F90" -o mpi_f08
for program in c mpi mpi_f08; do
  "${mpiexec[@]}" "./$program" | sed "s/^/$program /"
done
if [[ -v MPI4PY_PYTHON ]]; then
  "${mpiexec[@]}" "$MPI4PY_PYTHON" "$sources/calls.py" | sed "s/^/python /"
fi
