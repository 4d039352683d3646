#!/bin/bash
# A host is cut off from mpiexec, and its rank leaves a helper that is killed, or prints more than the host has room for (floods).
# mpiexec never hears of that, and must not exit 0. In the control the rank leaves nothing.
. "$(dirname "$(realpath "$0")")/../lib/lab.sh"
hosts 3; export TMPDIR=$W
mount --rbind /tmp /tmp && mount -o remount,bind,ro /tmp || exit 2  # the spool's second choice
mkdir disk && mount -t tmpfs -o size=32m none disk || exit 2
case $2 in floods) helper='(sleep 1; seq 9000000) &' ;; control) helper='echo result' ;; *) helper='(sleep 50; echo result) &' ;; esac
ip netns exec host1 "$BIN/mpiexec" --timeout 50 -H 10.9.0.2,10.9.0.3 --launcher-exec $W/rsh -wdir $W/disk \
  sh -c "touch $W/set\$TIDELOCK_RANK; until [ -e $W/go ]; do sleep .1; done; [ \$TIDELOCK_RANK = 1 ] || exit 0; $helper" > out 2> err & job=$!
await_file set0 && await_file set1 || exit 2
on 1 nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c ip saddr 10.9.0.3 drop' || exit 2
touch go; wait $job; status=$?; cat err
if [ "$2" = control ]; then result unheard_leftover $((status == 0)) status=$status; fi
result unheard_leftover $((status == 1 && $(grep -c 'output may be lost.*left running' err) == 1)) status=$status
