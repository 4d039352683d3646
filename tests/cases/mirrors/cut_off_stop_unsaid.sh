#!/usr/bin/env bash
# One of two hosts loses power, and a second later the job gets SIGTERM. Saved writes to the mirrored windows that the dead host served are not on disk,
# although the survivor has them. The job names other things as "not written", but not those windows, and the next job opens them as zeros.
# Right is: each window has its write, or is named. In the control that host crashes, so the survivor takes over. usage: cut_off_stop_unsaid.sh BIN [control]
LAB_LIMIT=120 HERE=$(dirname "$(realpath "$0")")
. "$HERE/../lib/lab.sh"
"$BIN/mpicc" -O1 "$HERE/cut_off_stop_unsaid.c" -o program || exit 2
hosts 2; ip address add 10.9.0.254/24 dev switch; printf '10.9.0.%d slots=1\n' 1 2 > hostfile
"$BIN/mpiexec" --hostfile hostfile --launcher ssh --launcher-exec "$W/rsh" -n 1 --team-size 1 --spare-machines 1 --checkpoint-dir folder ./program write > out 2>&1 &
job=$!
await_file ready || exit 2
[ "$2" = control ] || ip link set port2 nomaster
kill -KILL $(ip netns pids host2) 2> /dev/null
sleep 1; kill -TERM $job; wait $job; status=$?
rm -f folder/job-*   # as the manual says, to end the wait for the old job
lacking=$("$BIN/mpiexec" -n 1 --checkpoint-dir folder ./program read 2> err) || exit 2
unsaid=$(for name in $lacking; do grep -q "\"$name\".*not written" out || echo $name; done | xargs)
[ -z "$SHOW" ] || cat out err
result cut_off_stop_unsaid $((${#unsaid} == 0)) "status=$status lost and not named: [$unsaid] named: [$(grep 'not written' out | grep -o '"[a-z0-9]*"' | xargs)]"
