#!/bin/sh
# Host 4 holds a lock at host 1 and falls sick. It must be expelled, and host 5 get the lock, within
# LIMIT (60) seconds. The manual gives 10 s, or 28 s behind a full path.
# usage: sick_holder.sh BIN lossy|late [roomy|control]
#   lossy    it loses 60% of its packets and sends no bulk, while two others fill host 1's link
#   late     its round trips take 1 s on a link of 256 kbit/s, and it puts 50 KB a second
#   roomy    it puts 10 MB a second, and its kernel has taken megabytes before it falls sick
#   control  no link is thin
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" -w "$HERE/roles.c" -o program || exit 2
patience=${LIMIT:-60} bulk=3000000 piece=500
[ "$3" = control ] && bulk=8
make_hosts 5
if [ "$3" = roomy ]; then
  piece=100000
  on 4 sysctl -q net.ipv4.tcp_wmem='4096 4194304 4194304' || exit 2
fi
if [ "$2" = late ]; then
  use_late_wire 4
  start_job $((patience + 40)) -n 5 --expel-after 5 ./program idle idle idle stream:0:$piece:0 wait:0
  [ "$3" = roomy ] || echo 500 > delay
  [ "$3" = control ] || on 4 tc qdisc add dev eth0 root tbf rate 256kbit burst 4k latency 200ms || exit 2
  touch go
  [ "$3" != roomy ] || { await_carried 250000 on 4 tc -s qdisc show dev eth0; echo 500 > delay; }
else
  start_job $((patience + 40)) -n 5 --expel-after 5 ./program idle put:0:$bulk put:0:$bulk put:0:8:0 wait:0
  [ "$3" = control ] || tc qdisc add dev to1 root tbf rate 2mbit burst 32k latency 1s || exit 2
  touch go; sleep 10
  drop_both_ways 4 "numgen random mod 100 < ${LOSS:-60}"
fi
touch fault
began=$(date +%s)
while ! grep -q 'was expelled,' out.* && [ $(($(date +%s) - began)) -lt "$patience" ]; do sleep 0.5; done
seconds=$(($(date +%s) - began))
expelled=$(sed -n 's/.*machine 10.99.0.\([0-9]\).* was expelled.*/\1/p' out.* | sort -u | paste -sd,)
grep -h '^tidelock\|^rank' out.1 out.5 | cut -c 1-200
end_hosts
ok=0; [ "$expelled" = 4 ] && ok=1
echo "RESULT name=sick_holder ok=$ok seconds=$seconds expelled=${expelled:-none}"
[ $ok = 1 ]
