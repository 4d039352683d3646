#!/bin/sh
# Host 2 fills host 1's link, and host 3 does small epochs there. Host 3's trials with host 4, which
# is idle, fail for a reason that is no fault. No call may fail, and no host go, in LIMIT (45) seconds.
# usage: failed_alibi.sh BIN uplink|bystander|walled|origin|lossy [control]
#   uplink     host 4 is behind the same thin link as host 1
#   bystander  host 4's round trips take 0.5 s
#   walled     host 4 admits no new connections
#   origin     host 3's round trips take 0.5 s
#   lossy      host 3 loses 25% of its packets
#   control    without that
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" -w "$HERE/roles.c" -o program || exit 2
patience=${LIMIT:-45} trigger=${3:-$2} port=to1
case $2 in origin | lossy) rate=4mbit queue=1200ms ;; *) rate=1mbit queue=2s ;; esac
export CONGESTION="${CONGESTION:-cubic}"
make_hosts 4
case $trigger in
  bystander) use_late_wire 4 ;;
  origin) use_late_wire 3 ;;
  uplink)
    add_switch far
    ip link add there up master hub type veth peer name back || exit 2
    for each in back to1 to4; do ip link set "$each" master far up; done
    port=there
    ;;
esac
start_job $((patience + 40)) -n 4 --expel-after "${EXPEL_AFTER:-5}" ./program idle put:0:3000000 put:0:8 idle
echo 250 > delay
case $trigger in
  walled) drop 4 "tcp flags == syn" ;;
  lossy) drop_both_ways 3 "numgen random mod 100 < 25" ;;
esac
tc qdisc add dev $port root tbf rate "${RATE:-$rate}" burst 32k latency "${QUEUE:-$queue}" || exit 2
touch go fault
for _ in $(seq "$patience"); do grep -q 'was expelled,' out.* || sleep 1; done
expelled=$(sed -n 's/.*machine 10.99.0.\([0-9]\).* was expelled.*/\1/p' out.* | sort -u | paste -sd,)
errors=$(cat out.* | grep -c '^rank.* error=[1-9]')
grep -h '^tidelock\|^rank' out.* | cut -c 1-200
end_hosts
ok=0; [ -z "$expelled" ] && [ "$errors" = 0 ] && ok=1
echo "RESULT name=failed_alibi ok=$ok errors=$errors expelled=${expelled:-none}"
[ $ok = 1 ]
