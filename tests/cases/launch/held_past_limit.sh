#!/usr/bin/env bash
# The ranks finish well within --timeout, just after mpiexec was stopped. The job must not be said to have reached its limit.
# With "control" the limit is far off.
# shellcheck source=/dev/null
. "$(dirname "$(realpath "$0")")/../lib/lab.sh"
hosts 3; limit=8; [[ $2 == control ]] && limit=50
ip netns exec host1 "$BIN/mpiexec" --timeout $limit -H 10.9.0.2,10.9.0.3 --launcher-exec "$W/rsh" \
  sh -c 'touch running; until [ -e end ]; do sleep .1; done; echo finished' > out 2> err & job=$!
await_file running || exit 2
sleep 1; kill -STOP $job; touch end; sleep 15; kill -CONT $job; wait $job; status=$?
result held_past_limit $((status == 0)) status=$status
