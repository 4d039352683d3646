#!/usr/bin/env bash
# The model has ended, and its script is in a second step. SIGTERM comes to mpiexec, and 0.4 s later to every other process, as from a scheduler.
# The script outlives the signal, and its step does not. The status must not be 0 unless the step was done. In the control, only mpiexec gets the signal.
. "$(dirname "$(realpath "$0")")/served.inc"
"$BIN/mpicc" -O1 "$HERE/steps.c" -o model || exit 2
cat > rank.sh <<'END'
trap : TERM
./model 101 > series
echo packing
sleep 3 && cp series packed
sleep 1  # a third step
echo end
END
family() { for child in $(pgrep -P $1); do echo $child; family $child; done; }
"$BIN/mpiexec" -n 1 --checkpoint-dir saved --timeout 100 "${options[@]}" bash rank.sh > out 2>&1 &
await packing; sleep 0.5
others=$(family $!)
kill $!; sleep 0.4
[[ $control ]] || kill $others 2> /dev/null
wait $!; status=$?
((status != 0)) || [[ -e packed ]]
result $((!$?)) "status=$status said=[$(tr '\n' '|' < out)]"
