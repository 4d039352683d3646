#!/usr/bin/env bash
# A model with an open netCDF history file is stopped by --timeout (or moved by a drain), saves, and goes on. No record may be missing.
# usage: netcdf_stop.sh BIN stop|move 3|4 [control]     The control calls nc_sync before each offer.
how=$2 format=$3
set -- "$1" "${@:4}"
. "$(dirname "$(realpath "$0")")/../lib/common.sh"
"$BIN/mpicc" -O2 "$HERE/history.c" -o model -lnetcdf || exit 2
model=(./model "$format" "$([[ $control ]] && echo sync || echo open)" 700 10000)
if [[ $how == stop ]]; then
  job -n 2 --checkpoint-dir saved --timeout 7 "${model[@]}" > out
  job -n 2 --checkpoint-dir saved "${model[@]}" >> out
else
  (sleep 1.5 && "$BIN/tidelock" drain 0) &
  job -n 2 --team-size 2 --machines 3 --spare-machines 2 "${model[@]}" > out
fi
status=$?
grep -q '^from [1-9]' out || { echo "the model never went on from a save"; exit 2; }
expect "0 bad=0 of 700" "$status $(grep bad= out)" "$(grep from out | xargs)"
