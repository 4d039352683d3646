#!/usr/bin/env bash
# A team with an output server is moved off a drained machine. Every step must be in the server's file. The control has no drain.
. "$(dirname "$(realpath "$0")")/served.inc"
timeout -k 5 60 "$BIN/mpiexec" -n 3 --team-size 3 --machines 3 --spare-machines 1 --team-span 2 --checkpoint-dir saved ./model 300 1 20 0 8 ${MODE:-plain} > out 2>&1 &
await running
[[ $control ]] || "$BIN/tidelock" drain 1 >> tool 2>&1
wait $!
judge 300 "status=$?"
