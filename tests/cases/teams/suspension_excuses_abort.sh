#!/usr/bin/env bash
# The job is suspended for 5 s, as by Ctrl-Z, and resumed. Later the program aborts with 7. No machine was silent to another, so that
# must end the job with 7. The control does not suspend it.
. "$(dirname "$0")/../lib/common.sh"
"$BIN/mpicc" -O1 "$HERE/aborter.c" -o aborter || exit 2
set -m; "$BIN/mpiexec" --timeout 40 -n 1 --team-size 1 ./aborter > out 2> err & job=$!; set +m
for _ in $(seq 200); do [[ -e started ]] && break; sleep 0.1; done
sleep 1; [[ $control ]] || { kill -TSTP $job; sleep 5; kill -CONT $job; }
sleep 3; touch go; wait $job; status=$?
expect 7 "$status" "$(grep -m1 because err)"
