#!/usr/bin/env bash
# One of two components has not saved for 10 s. `tidelock status` must give that as the work not saved in memory.
# usage: unsaved_component.sh BIN [control]     In the control, each has a machine of its own.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"
"$BIN/mpicc" -O2 "$HERE/unsaved_component.c" -o model || exit 2
job -n 2 ${control:+--machines 2} ./model &
sleep 10
line=$("$BIN/tidelock" status | grep 'Work not saved')
wait
expect 1 "$(awk '{print ($4 > 7)}' <<< "$line")" "$line"
