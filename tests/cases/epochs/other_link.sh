#!/bin/sh
# other_link.sh BIN [death|cut|still|together] [messages|epochs] [exclusive|shared] [held|met]: see other_link.c.
# death, cut: host 1 loses datagrams, new connections, and the put's own link from the put on. Later the put alone gets through.
# still: host 1 is stopped with its clock as the put arrives, and the holder wakes first. together: all wake at once.
. "$(dirname "$0")/../lib/hosts.sh"
fault=${2:-death}
"$BIN/mpicc" "$HERE/other_link.c" -o program || exit 2
cc -DCLOCK -shared -fPIC -pthread "$HERE/still_clock_write.c" -o clock.so || exit 2
await() { for _ in $(seq "$2"); do [ -e "$1" ] && return; sleep 0.005; done; }
make_hosts 2
sed -i 's/$/:3/' hosts
on 2 sh -c 'echo 0 > /proc/sys/net/ipv4/tcp_retrans_collapse'
LD_PRELOAD="$PWD/clock.so" && export LD_PRELOAD
start_job 40 -n 6 ./program "$fault" "${3:-messages}" "${4:-exclusive}" "${5:-later}"
unset LD_PRELOAD
sleep 0.3
touch rest; await resting 2000
connections=$(on 1 ss -Htn state established dst 10.99.0.2 | wc -l)
put='meta length 1100-1400' ports='tcp sport . tcp dport'
case $fault in
  death | cut)
    on 1 nft "add set ip f own { type inet_service . inet_service; flags dynamic; }
      add rule ip f in $put add @own { $ports }; add rule ip f in $ports @own drop
      add rule ip f in ip protocol udp drop; add rule ip f in tcp flags syn drop"
    touch go
    await saved 2000
    sleep 0.05
    on 1 nft "insert rule ip f in ip protocol tcp $put counter accept"
    sleep 1
    puts=$(on 1 nft list chain ip f in | sed -n 's/.*counter packets \([0-9]*\).*/\1/p')
    ;;
  *)
    paused=$(ip netns pids host-1) holder=$(sed -n 's/^holder //p' out.*)
    kill -STOP $paused
    touch go; sleep 0.05
    drop_both_ways 1 ''
    await told 2000
    [ "$fault" = together ] || { kill -CONT "$holder"; await saved 15; }
    kill -CONT "$holder" $paused
    sleep 0.3
    ;;
esac
heal
sleep 1
touch healed
wait
echo "$(grep -h '^RESULT' out.* || cat out.*) connections=$connections ${puts:+late_packets=$puts}"
grep -q '^RESULT.* ok=1' out.*
