#!/usr/bin/env bash
# SIGTERM comes while a model writes its final output. It finishes within the grace. A script submits it again while the status is 75.
# The model must be initialized only once. usage: finished_in_grace.sh BIN [control]     The control has no signal.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"
"$BIN/mpicc" -O2 "$HERE/finished_in_grace.c" -o model || exit 2
run=("$BIN/mpiexec" -n 1 --checkpoint-dir saved --checkpoint-every 0 ./model)
"${run[@]}" > out &
for _ in $(seq 100); do grep -qs writing out && break || sleep 0.1; done
[[ $control ]] || kill $!
wait $!
status=$?
((status == 75)) && "${run[@]}" >> out
expect 1 "$(grep -c initialize out)" "first_status=$status out=[$(xargs < out)]"
