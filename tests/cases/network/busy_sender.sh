#!/bin/sh
# Host 1 sends bulk data for 8 s through a slow link with a short queue. Nobody may take it for silent, and no call may fail.
# Whether the losses add up to a silence is chance, so its datagrams are counted too: three in four of its 200 heartbeats must arrive.
# usage: busy_sender.sh BIN [control]. The control has a long queue.
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" "$HERE/busy_sender.c" -o program || exit 2
make_hosts 3; start_job 40 -n 6 -ppn 2 ./program
queue=3028; [ "$2" != control ] || queue=30000
on 1 tc qdisc add dev eth0 root tbf rate 500kbit burst 2k limit $queue || exit 2
on 1 ip route change 10.99.0.0/24 dev eth0 congctl reno || exit 2
for h in $HOSTS; do on "$h" nft add rule ip f in ip saddr 10.99.0.1 udp dport 7460 counter; done
touch go; sleep 8
heard=$(for h in $HOSTS; do on "$h" nft list chain ip f in; done | awk '/counter/ { n += $(NF - 2) } END { print n }')
trouble=$(cat out.* | grep -c 'unreachable\|failed')
kill -KILL $(for h in $HOSTS; do ip netns pids "host-$h"; done) 2> /dev/null; wait
ok=$((heard >= 150 && trouble == 0))
echo "RESULT name=busy_sender ok=$ok heartbeats=$heard trouble=$trouble"; [ $ok = 1 ]
