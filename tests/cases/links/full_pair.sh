#!/bin/sh
# Host 2 fills host 1's link. Hosts 1 and 3 then cannot reach each other. Host 3's call there must fail
# within 15 s, since such a pair is given 10.
# usage: full_pair.sh BIN [control]
#   control  the same link, which the job does not fill
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" -w "$HERE/roles.c" -o program || exit 2
bulk=4000000 CONGESTION=cubic
[ "$2" = control ] && bulk=8
make_hosts 4
start_job 60 -n 4 ./program idle put:0:$bulk put:0:8 idle
tc qdisc add dev to1 root tbf rate 512kbit burst 32k latency 300ms || exit 2
touch go; sleep 8
[ "$2" = control ] || await_carried 480000 tc -s qdisc show dev to1
touch fault
drop 1 'ip saddr 10.99.0.3'; drop 3 'ip saddr 10.99.0.1'
for _ in $(seq 15); do grep -q '^rank2' out.3 || sleep 1; done
seconds=$(sed -n 's/^rank2 .* at=\([0-9]*\).*/\1/p' out.3)
end_hosts
ok=$((${seconds:-99} <= 15))
echo "RESULT name=full_pair ok=$ok seconds=${seconds:-more}"
[ $ok = 1 ]
