#!/bin/bash
# A host is admitted, and loses power before it has its vote. A job whose ranks then end must not wait to expel it.
. "$(dirname "$(realpath "$0")")/../lib/lab.sh"
hosts 3
on 3 nft 'add table ip t; add chain ip t c { type filter hook output priority 0; }; add rule ip t c meta l4proto udp drop' || exit 2
on 1 timeout -s KILL 20 "$BIN/mpiexec" --expel-after 300 -H 10.9.0.1,10.9.0.2 --launcher-exec $W/rsh \
  sh -c 'touch running; until [ -e go ]; do sleep .05; done' & job=$!
await_file running || exit 2
on 1 "$BIN/tidelock" add 10.9.0.3 &
until on 1 "$BIN/tidelock" status --json | grep -q '"joining"'; do kill -0 $! || exit 2; done
ip link set port3 down; ip netns pids host3 | xargs kill -KILL
touch go; wait $job; status=$?
result absent_newcomer $((status == 0)) status=$status seconds=$SECONDS
