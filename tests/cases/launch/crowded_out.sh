#!/usr/bin/env bash
# Idle connections without the key arrive just after an agent's, and mpiexec drops that to make room. The job must still start.
# The control has no such connections.
HERE=$(dirname "$(realpath "$0")"); . "$HERE/../lib/lab.sh"
hosts 2
sed -i 's/^exec/touch login; until [ -e go ]; do sleep 0.02; done; exec/' rsh
ip netns exec host1 "$BIN/mpiexec" --launcher-exec $W/rsh -H 10.9.0.2 echo up > out 2>&1 &
job=$!
await_file login || exit 2
kill -STOP $job; touch go
until port=$(on 2 ss -Htn state established | awk '{sub(/.*:/, "", $4); print $4}'); [[ $port ]]; do sleep 0.02; done
ip netns pids host2 | xargs kill -STOP
kill -CONT $job
[[ $2 == control ]] || on 1 python3 -c "
import socket
held = [socket.create_connection(('10.9.0.1', $port)) for _ in range(100)]
held[-1].recv(1)"
dropped=$(on 2 ss -Htn state established | wc -l)
[[ $2 == control || $dropped == 0 ]] || exit 2
ip netns pids host2 | xargs kill -CONT
wait $job
result crowded_out $(($? == 0 && $(grep -cx up out) == 1)) "$(xargs < out)"
