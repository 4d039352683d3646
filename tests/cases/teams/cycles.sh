#!/usr/bin/env bash
# A team works through a queue for each cycle, starts again once, and finishes with the right answer. The status must be 0.
# usage: cycles.sh BIN [control]     The control has no kill.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"
"$BIN/mpicc" -O2 "$HERE/cycles.c" -o model || exit 2
job -n 2 --team-size 2 ./model $([[ $control ]] || echo kill) > out 2> err
expect "0 mean 4.000" "$? $(cat out)" "$(tail -n 1 err)"
