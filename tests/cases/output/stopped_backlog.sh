#!/bin/bash
# mpiexec is stopped while its job, on another host, prints more than the connection holds and ends. It is resumed after
# more than the 25 s for which a host waits out a cut, and must exit 0. In the control the job prints little.
. "$(dirname "$(realpath "$0")")/../lib/lab.sh"
hosts 2
on 2 sh -c 'echo 4096 16384 65536 > /proc/sys/net/ipv4/tcp_wmem' || exit 2
[ "$2" = control ] && lines=10 || lines=300000
ip netns exec host1 "$BIN/mpiexec" --expel-after 5 -H 10.9.0.2 --launcher-exec $W/rsh \
  sh -c "touch running; until [ -e go ]; do sleep .1; done; seq $lines" > out & job=$!
await_file running || exit 2
kill -STOP $job; touch go; sleep 27; kill -CONT $job
wait $job; status=$?
shown=$(sort -u out tidelock-*.out | wc -l)
result stopped_backlog $((status == 0 && shown == lines)) status=$status lines=$shown
