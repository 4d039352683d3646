#!/bin/sh
# Twin of links/full_link. Hosts 1 to 3 and hosts 4 and 5 are on two switches, with one thin uplink.
# Host 1 fills it with puts to host 4. Host 2 makes short epochs at host 5, through the same queue.
# There is no fault, so no call may fail and nobody may be expelled.
# usage: shared_uplink.sh BIN RATE QUEUE [control]
#   control  the same uplink, which the job does not fill
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" -w "$HERE/roles.c" -o program || exit 2
bytes=3000000 CONGESTION=${CONGESTION:-cubic}
[ "$4" = control ] && bytes=8
make_hosts 5
add_switch hub2
ip link add up1 type veth peer name up2 && ip link set up1 master hub up && ip link set up2 master hub2 up || exit 2
ip link set to4 master hub2 && ip link set to5 master hub2 || exit 2
start_job 100 -n 5 ./program "put:3:$bytes" put:4:8 "put:3:$bytes" idle idle
tc qdisc add dev up1 root tbf rate "$2" burst 32k latency "$3" || exit 2
touch go
for _ in $(seq 45); do grep -q 'was expelled,' out.* || sleep 1; done
cat out.* | grep '^tidelock' | sort -u | cut -c 1-220 | head -n 8
failed=$(cat out.* | grep -c 'error=[1-9]') expelled=$(cat out.* | grep -c 'was expelled,')
end_hosts
ok=$((failed + expelled == 0))
echo "RESULT name=shared_uplink ok=$ok ranks_with_error=$failed expelled=$expelled"
[ $ok = 1 ]
