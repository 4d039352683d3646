#!/bin/sh
# Host 2 fills host 1's link. Host 3 holds a lock that host 1 wants, and the path between those two
# loses 60% of its packets. The lock must be reclaimed within LIMIT (60) seconds.
# usage: lossy_pair.sh BIN [control]
#   control  no link is thin
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" -w "$HERE/roles.c" -o program || exit 2
patience=${LIMIT:-60} bulk=3000000
export CONGESTION="${CONGESTION:-cubic}"
[ "$2" = control ] && bulk=8
make_hosts 5
start_job $((patience + 50)) -n 5 --expel-after 5 ./program wait:0 put:0:$bulk put:0:8:0 idle idle
[ "$2" = control ] || tc qdisc add dev to1 root tbf rate 2mbit burst 32k latency 1500ms || exit 2
touch go; sleep 10
drop 1 "ip saddr 10.99.0.3 numgen random mod 100 < 60"
drop 3 "ip saddr 10.99.0.1 numgen random mod 100 < 60"
touch fault
began=$(date +%s)
reclaimed() { grep -q 'reclaimed .* from rank 2' out.1; }
while ! reclaimed && [ $(($(date +%s) - began)) -lt "$patience" ]; do sleep 0.5; done
seconds=$(($(date +%s) - began))
ok=0; reclaimed && ok=1
grep -h '^tidelock\|^rank' out.1 | cut -c 1-200
end_hosts
echo "RESULT name=lossy_pair ok=$ok seconds=$seconds"
[ $ok = 1 ]
