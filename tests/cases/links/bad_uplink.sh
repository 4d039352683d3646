#!/bin/sh
# Hosts 6 and 7 share a rack, and write to host 1. The rack's uplink goes bad. Only they may be expelled.
# usage: bad_uplink.sh BIN large|tcp [full|far|control]
#   large    the uplink drops large packets
#   tcp      it blocks TCP
#   full     host 2 fills host 1's link meanwhile
#   far      host 1's round trips take 0.3 s
#   control  the path between the two is as bad
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" -w "$HERE/roles.c" -o program || exit 2
match='meta l4proto tcp'
[ "$2" = tcp ] || match='meta length > 1400'
bulk=idle after=15
[ "$3" != full ] || bulk=put:0:4000000 CONGESTION=cubic
make_hosts 7
[ "$3" != far ] || { use_late_wire 1; after=25; }
start_job 150 -n 7 --expel-after $after ./program idle $bulk idle idle idle put:0:8000 put:0:8000
echo 150 > delay
if [ "$3" = full ]; then
  tc qdisc add dev to1 root tbf rate 512kbit burst 32k latency 500ms || exit 2
  touch go; await_carried 480000 tc -s qdisc show dev to1
fi
for h in 1 2 3 4 5; do drop $h "ip saddr 10.99.0.6-10.99.0.7 $match"; done
for h in 6 7; do
  drop $h "ip saddr 10.99.0.1-10.99.0.5 $match"
  [ "$3" != control ] || drop $h "iif eth0 $match"
done
touch go
expelled() { grep -h 'expelled, with' out.[1-5] | grep -o '10.99.0.[0-9]' | cut -d. -f4 | sort -u | paste -sd,; }
for _ in $(seq 200); do expelled | grep -q '[1-5]\|6,7' && break; sleep 0.5; done
gone=$(expelled)
grep -h '^tidelock' out.1 out.2 | cut -c 1-200
end_hosts
ok=0; [ "$gone" = 6,7 ] && ok=1
echo "RESULT name=bad_uplink ok=$ok expelled=${gone:-none}"
[ $ok = 1 ]
