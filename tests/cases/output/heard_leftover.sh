#!/bin/bash
# A host loses power once its rank has finalized and ended, and it has left nothing running. A rank on another host leaves a helper,
# which ends by itself and is heard. Nothing is lost, so the job must exit 0. In the control that rank waits for its helper.
. "$(dirname "$(realpath "$0")")/../lib/lab.sh"
hosts 4; export TMPDIR=$W
"$BIN/mpicc" "$LIB/../slurm/driver.c" -o model || exit 2
[ "$2" = control ] && last='wait' || last='exit'
ip netns exec host1 "$BIN/mpiexec" --timeout 50 -H 10.9.0.2,10.9.0.3,10.9.0.4 --launcher-exec $W/rsh \
  sh -c "./model; touch set\$TIDELOCK_RANK; [ \$TIDELOCK_RANK = 0 ] || exit 0; until [ -e go ]; do sleep .1; done; (sleep 1; echo result) & $last" > out 2> err & job=$!
await_file set2 && sleep 1 || exit 2
ip link set port4 down; ip netns pids host4 | xargs kill -KILL
touch go; wait $job; status=$?; cat err
result heard_leftover $((status == 0 && $(grep -c result out) == 1)) status=$status
