#!/usr/bin/env bash
# A member of an ensemble has an output server. The ensemble gets SIGTERM, and is run again. Every step must be in one of the attempts' files. The control has no signal.
. "$(dirname "$(realpath "$0")")/served.inc"
run=("$BIN/tidelock" ensemble --state runs --members 1 -n 3 --machines 2 --slots 2 --timeout 100 -- "$WORK/model" 300 1 20 0 8 plain)
"${run[@]}" > out 2>&1 &
for _ in $(seq 100); do grep -qs running runs/0/1/stdout && break; sleep 0.1; done
[[ $control ]] || kill $!
wait $!; first=$?
((first == 75)) && "${run[@]}" >> out 2>&1
cat runs/*/[0-9]*/series.0 > series.0
judge 300 "first=$first"
