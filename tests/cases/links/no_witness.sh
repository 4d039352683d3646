#!/bin/sh
# Host 2 fills host 1's link. Host 3 holds a lock that host 1 wants, sends no bulk, and falls sick.
# It must be expelled within LIMIT (60) seconds. The manual gives 28 s behind a full path.
# usage: no_witness.sh BIN lossy|late|large [control]
#   lossy    it loses 60% of its packets
#   late     its round trips take 1.2 s
#   large    it loses large packets
#   control  the job has a fourth host, which is idle
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" -w "$HERE/roles.c" -o program || exit 2
patience=${LIMIT:-60} count=3 bytes=8 rate=2mbit queue=1500ms
export CONGESTION="${CONGESTION:-cubic}"
[ "$3" = control ] && count=4
make_hosts $count
[ "$2" != late ] || use_late_wire 3
[ "$2" != large ] || bytes=8000 rate=400kbit queue=300ms
start_job $((patience + 50)) -n $count --expel-after 5 ./program wait:0 put:0:3000000 put:0:$bytes:0 idle
tc qdisc add dev to1 root tbf rate $rate burst 32k latency $queue || exit 2
touch go; sleep 10
[ "$2" != large ] || await_carried 450000 tc -s qdisc show dev to1
case $2 in
  lossy) drop_both_ways 3 'numgen random mod 100 < 60' ;;
  late) echo 600 > delay ;;
  large) drop_both_ways 3 'meta length > 1400' ;;
esac
touch fault
began=$(date +%s)
while ! grep -q 'was expelled,' out.* && [ $(($(date +%s) - began)) -lt "$patience" ]; do sleep 0.5; done
seconds=$(($(date +%s) - began))
expelled=$(sed -n 's/.*machine 10.99.0.\([0-9]\).* was expelled.*/\1/p' out.* | sort -u | paste -sd,)
grep -h '^tidelock\|^rank' out.1 | cut -c 1-200
end_hosts
ok=0; [ "$expelled" = 3 ] && ok=1
echo "RESULT name=no_witness ok=$ok seconds=$seconds expelled=${expelled:-none}"
[ $ok = 1 ]
