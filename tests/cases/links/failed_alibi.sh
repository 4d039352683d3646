#!/bin/sh
# Host 2 fills host 1's link, and host 3 does small epochs there. One host has round trips of 0.5 s,
# which is slow but allowed. No call may fail, and no host be expelled, in LIMIT (45) seconds.
# usage: failed_alibi.sh BIN bystander|origin [control]
#   bystander  the slow one is host 4, which is idle
#   origin     it is host 3
#   control    its round trips take 0.3 s
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" -w "$HERE/roles.c" -o program || exit 2
patience=${LIMIT:-45}
export CONGESTION="${CONGESTION:-cubic}"
make_hosts 4
if [ "$2" = bystander ]; then use_late_wire 4; else use_late_wire 3; fi
start_job $((patience + 40)) -n 4 --expel-after "${EXPEL_AFTER:-5}" ./program idle put:0:3000000 put:0:8 idle
if [ "$3" = control ]; then echo 150; else echo 250; fi > delay
tc qdisc add dev to1 root tbf rate "${RATE:-1mbit}" burst 32k latency "${QUEUE:-2s}" || exit 2
touch go fault
for _ in $(seq "$patience"); do grep -q 'was expelled,' out.* || sleep 1; done
expelled=$(sed -n 's/.*machine 10.99.0.\([0-9]\).* was expelled.*/\1/p' out.* | sort -u | paste -sd,)
errors=$(cat out.* | grep -c '^rank.* error=[1-9]')
grep -h '^tidelock\|^rank' out.* | cut -c 1-200
end_hosts
ok=0; [ -z "$expelled" ] && [ "$errors" = 0 ] && ok=1
echo "RESULT name=failed_alibi ok=$ok errors=$errors expelled=${expelled:-none}"
[ $ok = 1 ]
