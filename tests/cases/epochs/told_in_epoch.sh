#!/bin/sh
# told_in_epoch.sh BIN [near|far] [shared|all|exclusive] [put|add] [overlap]: see told_in_epoch.c.
# From the put on, hosts 1 and 3 lose host 2's packets. Once the holder has saved its value, the put alone gets through.
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" "$HERE/${PROGRAM:-told_in_epoch}.c" -o program || exit 2
await() { for _ in $(seq 2000); do [ -e "$1" ] && return; sleep 0.005; done; }
make_hosts 3
sed -i 's/$/:2/' hosts
on 2 sh -c 'echo 0 > /proc/sys/net/ipv4/tcp_retrans_collapse'
start_job 40 -n 6 ./program "${2:-near}" "${3:-shared}" "${4:-put}" ${5:+"$5"}
touch rest; await resting
drop 1 'ip saddr 10.99.0.2'
drop 3 'ip saddr 10.99.0.2'
touch go; await saved
on 1 nft 'insert rule ip f in ip protocol tcp meta length 1100-1400 counter accept'
sleep 1
puts=$(on 1 nft list chain ip f in | sed -n 's/.*counter packets \([0-9]*\).*/\1/p')
heal
touch healed
wait
echo "$(grep -h '^RESULT' out.* || cat out.*) late_packets=${puts:-0}"
grep -q '^RESULT.* ok=1' out.*
