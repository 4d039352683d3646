#!/usr/bin/env bash
# The input has ended before mpiexec is killed, and rank 0 reads it only afterwards. It is whole, so the job must succeed.
. "$(dirname "$0")/../lib/common.sh"
echo 'touch running; until [ -e killed ]; do sleep 0.05; done; cksum > answer' > model
mkfifo input
seq 100 > input & exec 3< input; wait
"$BIN/mpiexec" --machines 2 --events events -n 1 sh model : -n 1 true <&3 &
until [[ -e running ]]; do sleep 0.05; done
sleep 1; kill -KILL $!; wait; sleep 0.5; touch killed
for _ in $(seq 200); do grep -q job_ended events && break; sleep 0.1; done
expect "$(seq 100 | cksum) \"status\":0" "$(< answer) $(grep job_ended events | grep -o '"status":[0-9]*')"
