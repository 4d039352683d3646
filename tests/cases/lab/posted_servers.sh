#!/usr/bin/env bash
# Two output servers post their receives ahead and share a collective. HOW: stop, member, move. ALL=1 signals every process. The control has no stop.
. "$(dirname "$(realpath "$0")")/served.inc"
"$BIN/mpicc" -O1 -w "$HERE/posted_servers.c" -o model || exit 2
HOW=${HOW:-stop}
family() { echo $1; for c in $(cat /proc/$1/task/*/children 2>/dev/null); do family $c; done; }
m=("$WORK/model" 150 2 20 60 8 posted)
case $HOW in
member) run=("$BIN/tidelock" ensemble --state runs --members 1 -n 4 --machines 2 --slots 2 --timeout 45 -- "${m[@]}");;
stop) run=("$BIN/mpiexec" -n 4 --machines 2 --checkpoint-dir saved --timeout 45 "${m[@]}");;
move) run=("$BIN/mpiexec" -n 4 --team-size 4 --machines 3 --spare-machines 1 --team-span 2 --checkpoint-dir saved --timeout 45 "${m[@]}");;
esac
"${run[@]}" > out 2>&1 & p=$!
for _ in $(seq 200); do grep -qs running out runs/0/1/stdout && break; sleep 0.05; done
t=$SECONDS
if [[ $control ]]; then :; elif [[ $HOW == move ]]; then "$BIN/tidelock" drain 1 >tool 2>&1; elif [[ $ALL ]]; then kill $(family $p); else kill $p; fi
wait $p; first=$?; t=$((SECONDS-t))
((first == 75)) && "${run[@]}" >> out 2>&1
[[ $HOW == member ]] && cat runs/*/[0-9]*/series.0 > series.0
judge 150 "$HOW all=$ALL first=$first ${t}s"
