#!/usr/bin/env bash
# What a rank gave to netCDF or HDF5 before a save must outlast a kill, and the save must not disturb those libraries.
# usage: data_files.sh BIN classic|netcdf4|hdf5 VARIANT...
format=$2 variants=("${@:3}")
set -- "$1"
. "$(dirname "$(realpath "$0")")/../lib/common.sh"
"$BIN/mpicc" -O2 -fopenmp "$HERE/data_files.c" -o model -lnetcdf -lhdf5_serial || exit 2
for variant in "${variants[@]}"; do
  rm -f file
  got=$(job -n 1 ./model write "$format" "$variant" | grep 'saved\|failed'; ./model read "$format" "$variant")
  [[ $got == $'saved\n20' ]] || result 0 "$variant:" "$got"
done
result 1
