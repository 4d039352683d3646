#!/bin/sh
# Hosts 2 and 3 fill healthy host 5's link, as in links/full_link. Host 4, which makes short epochs
# there, then falls sick. It must be the one that is expelled (M15).
# usage: full_blamed.sh BIN late|lossy|tcp [control]
#   late     its round trips take 1 s. Needs /dev/net/tun.
#   lossy    it loses 70% of its packets
#   tcp      it loses all TCP
#   control  the same link, which the job does not fill
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" -w "$HERE/roles.c" -o program || exit 2
bulk=3000000 CONGESTION=${CONGESTION:-cubic}
[ "$3" = control ] && bulk=8
make_hosts 5
if [ "$2" = late ]; then
  use_late_wire 4
fi
start_job 120 -n 5 --expel-after "${EXPEL_AFTER:-5}" ./program idle put:4:$bulk put:4:$bulk put:4:4096 idle
tc qdisc add dev to5 root tbf rate 2mbit burst 32k latency 2s || exit 2
touch go; sleep 8
case $2 in
  late) echo 500 > delay ;;
  lossy) drop_both_ways 4 'numgen random mod 100 < 70' ;;
  tcp) drop_both_ways 4 'meta l4proto tcp' ;;
esac
touch fault
began=$(date +%s)
for _ in $(seq 160); do grep -q 'was expelled,' out.* || sleep 0.5; done
seconds=$(($(date +%s) - began))
sleep 1
expelled=$(sed -n 's/.*machine 10.99.0.\([0-9]\).* was expelled,.*/\1/p' out.* | sort -u | paste -sd,)
grep -h '^tidelock\|^rank' out.1 out.2 | cut -c 1-200
end_hosts
ok=0; [ "$expelled" = 4 ] && ok=1
echo "RESULT name=full_blamed ok=$ok seconds=$seconds sick_host=4 expelled=${expelled:-none}"
[ $ok = 1 ]
