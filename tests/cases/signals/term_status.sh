#!/bin/bash
# Ctrl-Z, then SIGTERM to mpiexec and its agents, and `fg` once the ranks have saved and exited with 0. The status must be 143.
# The control has no Ctrl-Z.
. "$(dirname "$(realpath "$0")")/../lib/lab.sh"
hosts 3
ip netns exec host1 "$BIN/mpiexec" --timeout 40 -H 10.9.0.2,10.9.0.3 --launcher-exec $W/rsh \
  sh -c 'trap "touch saved$TIDELOCK_RANK; exit 0" TERM; ps -o ppid= -p $PPID > agent$TIDELOCK_RANK; touch set$TIDELOCK_RANK; while :; do sleep .1; done' & job=$!
await_file set0 && await_file set1 || exit 2
if [ "$2" != control ]; then
  kill -TSTP $job
  for _ in $(seq 500); do grep -q '^State:.T' /proc/$job/status && break; sleep 0.01; done
fi
cat agent0 agent1 | xargs kill -TERM; kill -TERM $job
await_file saved0 && await_file saved1 || exit 2
sleep 1; kill -CONT $job; wait $job; status=$?
result term_status $((status == 143)) status=$status
