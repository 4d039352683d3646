#!/bin/bash
# Both holders of step 1 are frozen for a few seconds. The machines that list it crash, and another rank tries to save step 2.
# The machines that list and hold step 2 crash too, and the first holders wake. The save may wait, and a restore may fail.
# But after a save that succeeded, no restore may give step 1.
# With "control" nobody is frozen, so saves must succeed.
. "$(dirname "$0")/../lib/common.sh"
"$BIN/mpicc" -O1 -pthread "$HERE/stale_witness.c" -o program || exit 2
send() { for machine in "${@:2}"; do kill "-$1" -- "-$(< "group.$machine")"; done; }
crash() { send STOP "$@"; send KILL "$@"; }
job -n 16 --machines 16 ./program > log 2> errors &
for _ in {1..2000}; do [[ -e ready ]] && break; sleep 0.01; done
[[ -e ready ]] || { wait; cat errors; exit 2; }
sleep 0.3
[[ $control ]] || send STOP 0 8
crash 2 4 5 7 10 11 13 15
sleep 1; touch save; sleep 2
crash 1 3 6 9 12 14
send CONT 0 8
sleep 1; touch restore; wait
read -r stale saved fresh < log
[[ $saved && (! $control || $saved != saved=0) ]] || { tail errors; exit 2; }
expect stale=0 "$stale" "$saved $fresh"
