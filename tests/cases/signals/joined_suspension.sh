#!/usr/bin/env bash
# Ctrl-Z to the mpiexec of a host that joined suspends the whole job. That time must not count against --timeout.
# With "control" the suspension is short.
# shellcheck source=/dev/null
. "$(dirname "$(realpath "$0")")/../lib/lab.sh"
hosts 4; (umask 077; head -c 32 /dev/urandom > key)
ip netns exec host1 "$BIN/mpiexec" --timeout 8 --key-file key -H 10.9.0.2,10.9.0.3 --launcher-exec "$W/rsh" -n 2 \
  sh -c 'touch running; until [ -e end ]; do sleep .1; done' & job=$!
await_file running || exit 2
ip netns exec host4 "$BIN/mpiexec" --join 10.9.0.2 --self 10.9.0.4 --key-file key > joined 2>&1 & joined=$!
until grep -qs 'joined the job' joined; do sleep 0.1; done
kill -TSTP $joined
if [[ $2 == control ]]; then sleep 1; else sleep 10; fi
kill -CONT $joined; touch end; wait $job; status=$?
result joined_suspension $((status == 0)) status=$status
