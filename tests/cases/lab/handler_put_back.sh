#!/usr/bin/env bash
# SIGTERM goes to mpiexec and the ranks, as from a scheduler. The status must not be 0 unless step 300 was reached.
# In the control, the model does not put the old handler back.
. "$(dirname "$(realpath "$0")")/served.inc"
"$BIN/mpicc" -O1 "$HERE/handler_put_back.c" -o model || exit 2
"$BIN/mpiexec" -n 2 --checkpoint-dir saved --timeout 100 "${options[@]}" ./model ${control:+keep} > out 2>&1 &
await running; sleep 0.1
kill $! $(awk '/^running/{print $2}' out)
wait $!; status=$?
((status != 0)) || grep -q 'reached 300' out
result $((!$?)) "status=$status said=[$(tr '\n' '|' < out)]"
