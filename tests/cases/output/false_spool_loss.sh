#!/bin/bash
# mpiexec is stopped until a host, which can write no spool, gives up on it. The line that was sent is shown, so the job must exit 0.
# The control has no stop.
. "$(dirname "$(realpath "$0")")/../lib/lab.sh"
hosts 2; export TMPDIR=$W
mount --rbind /tmp /tmp && mount -o remount,bind,ro /tmp && mkdir ro && mount -t tmpfs -o ro none ro || exit 2
ip netns exec host1 "$BIN/mpiexec" --timeout 40 -H 10.9.0.2 --launcher-exec $W/rsh -wdir $W/ro \
  sh -c "cd $W; touch set; until [ -e go ]; do sleep .1; done; echo line; until [ -e end ]; do sleep .1; done" > out & job=$!
await_file set || exit 2
[ "$2" = control ] || kill -STOP $job
touch go; sleep 12; kill -CONT $job; touch end; wait $job; status=$?
result false_spool_loss $((status == 0 && $(grep -c line out) == 1)) status=$status
