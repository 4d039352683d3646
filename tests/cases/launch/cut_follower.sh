#!/bin/bash
# A --self job is suspended for 42 s, and meanwhile one other host is cut off for 16 s, less than --expel-after. The control has the cut and no suspension.
here=$(dirname "$(realpath "$0")"); LAB_LIMIT=90
. "$here/../lib/lab.sh"
hosts 3; seq -f 10.9.0.%g 3 > hostfile; (umask 077; head -c 32 /dev/urandom > key)
"$BIN/mpicc" "$here/ticker.c" -o model || exit 2
for i in 1 2 3; do
  ip netns exec host$i "$BIN/mpiexec" --hostfile hostfile --self 10.9.0.$i --key-file key --expel-after 22 ./model > out.$i 2>&1 & shares+=($!)
done
await_file tick || exit 2
[ "$2" = control ] || kill -TSTP "${shares[0]}"
sleep 1; ip link set port3 nomaster; sleep 16; ip link set port3 master switch; sleep 25
kill -CONT "${shares[0]}"; sleep 1; touch enough
for pid in "${shares[@]}"; do wait $pid; statuses+=$?; done; cat out.*
[ $statuses = 000 ]; result cut_follower $((! $?)) statuses=$statuses
