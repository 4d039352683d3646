#!/bin/bash
# A host that is cut off from mpiexec has no room for what its rank prints just before the job ends. That must be saved, or the job must not exit 0.
# Forms: filled (the disk fills only after the cut, so reserved room takes the line), lingers (and the rank runs on for 13 s),
# floods (and it prints more than was reserved), control (there is room).
. "$(dirname "$(realpath "$0")")/../lib/lab.sh"
hosts 3; export TMPDIR=$W
mount --rbind /tmp /tmp && mount -o remount,bind,ro /tmp || exit 2  # the spool's second choice
mkdir disk && mount -t tmpfs -o size=32m none disk || exit 2
fill() { cat /dev/zero >> disk/filler 2> /dev/null; }
[ -n "$2" ] || fill
[ "$2" = lingers ] && rest=13 || rest=0
[ "$2" = floods ] && flood=13000000 || flood=0
ip netns exec host1 "$BIN/mpiexec" --timeout 50 -H 10.9.0.2,10.9.0.3 --launcher-exec $W/rsh -wdir $W/disk \
  sh -c "touch $W/set\$TIDELOCK_RANK; until [ -e $W/go ]; do sleep .1; done; yes 0123456789 | head -c $flood; echo result \$TIDELOCK_RANK; sleep $rest" > out & job=$!
await_file set0 && await_file set1 || exit 2
on 1 nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c ip saddr 10.9.0.3 drop' || exit 2
case $2 in filled | lingers | floods) fill; while sleep 0.1; do fill; done & ;; esac  # also the room that the other host gives back
touch go; wait $job; status=$?
if [ "$2" = control ]; then result late_spool $((status == 0)); fi
if [[ $2 = filled || $2 = lingers ]]; then
  for _ in $(seq 300); do grep -qs 'result 1' disk/tidelock-* && result late_spool $((status == 0)) status=$status; sleep 0.1; done
  result late_spool 0 status=$status and the line was not saved
fi
result late_spool $((status == 1)) status=$status
