#!/bin/bash
# A job on three hosts loses one by a crash, gains a fourth, and respawns the lost rank there. The tools must reach it all along.
#   only: the hosts have nothing but IPv6, and a hostfile gives their addresses in several forms.
#   mixed: they go by names. The last two have only IPv6, and the others both versions.
#   self: the same, with an mpiexec on each host and --join.
#   subnet: all have both versions and are listed by IPv4, and --iface picks IPv6.
#   both: all have both versions and go by names, so the job uses IPv4, and refuses a new host's IPv6 address.
HERE=$(dirname "$(realpath "$0")"); . "$HERE/../lib/lab.sh"
how=$2; hosts 4
echo 127.0.0.1 localhost > names
for i in 1 2 3 4; do
  on $i ip address add fd00::$i/64 dev eth0 nodad; echo fd00::$i node$i >> names
  if [[ $how == only || ($how == @(mixed|self) && $i -gt 2) ]]; then on $i ip -4 address flush dev eth0; else echo 10.9.0.$i node$i >> names; fi
done
mount --bind names /etc/hosts
printf '%s\n' '#!/bin/bash' 'exec ip netns exec "host${1: -1}" sh -c "${*:2}"' > rsh
"$BIN/mpicc" "$LIB/healer.c" -o model || exit 2
(umask 077; head -c 32 /dev/urandom > key)
run() { on "$1" timeout -k 2 30 "$BIN/mpiexec" --key-file key "${@:2}" >> out 2>&1; }
tool() { on 1 "$BIN/tidelock" "$@" --key-file key --host "${asked:-node1}" 2>&1; }
new=node4 address='\[fd00::.\]:' lost=node2
case $how in
  only) printf '%s\n' 'fd00::1 node1' '[FD00:0::2]:1' 'fd00::3 slots=1' > list; options=(-f list) new='[fd00::4]:1' asked=fd00::3 lost='[fd00::2]' ;;
  subnet) options=(-H '10.9.0.1,10.9.0.2,10.9.0.3' --iface fd00::/64) new=10.9.0.4 lost=10.9.0.2 ;;
  both) address='10\.9\.0\..:' ;&
  *) options=(--hosts 'node1,node2,node3') ;;
esac
if [[ $how == self ]]; then
  for i in 3 2 1; do run $i "${options[@]}" --self node$i ./model & done
else
  run 1 "${options[@]}" --launcher-exec $W/rsh ./model &
fi
job=$!
await_file running || result ipv6 0 "$(cat out)"
if [[ $how == both ]]; then tool add fd00::4 | grep -q 'IPv4 only' || result ipv6 0 not refused; fi
if [[ $how == self ]]; then
  run 4 --join '[fd00::1]:7460' --self node4 &
  until grep -q 'node4 joined' out || ! kill -0 $!; do sleep 0.05; done
else
  tool add "$new"
fi
shown=$(tool status --json | grep -o "\"$address" | sort -u | wc -l)
tool fault kill --machine "$lost"
wait $job; status=$?; wait; cat out
result ipv6 $((status == 0 && shown == 4 && $(grep -c '^sum 3$' out) == 3)) status=$status addresses=$shown
