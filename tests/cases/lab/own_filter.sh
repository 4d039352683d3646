#!/usr/bin/env bash
# SIGTERM goes to mpiexec, the rank and the rank's own filter (popen of cat), as from a scheduler. After the next job, all 400 steps must be in the file.
# In the control only mpiexec gets the signal.
. "$(dirname "$(realpath "$0")")/served.inc"
"$BIN/mpicc" -O1 "$HERE/piped.c" -o model || exit 2
run=("$BIN/mpiexec" -n 1 --checkpoint-dir saved --timeout 100 ./model "exec ${FILTER:-cat} >> series.0")
"${run[@]}" > out 2>&1 &
await running
rank=$(awk '/^running/{print $2}' out)
[[ $control ]] && kill $! || kill $! $rank $(pgrep -P $rank)
wait $!; first=$?
"${run[@]}" >> out 2>&1
judge 400 "first=$first second=$?"
