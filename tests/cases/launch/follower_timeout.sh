#!/bin/bash
# A job of 3 s with --timeout 6 is suspended for 8 s by Ctrl-Z to one --self launcher. The control gives Ctrl-Z to all three.
. "$(dirname "$(realpath "$0")")/../lib/lab.sh"
hosts 3; seq -f 10.9.0.%g 3 > hostfile; (umask 077; head -c 32 /dev/urandom > key)
for i in 1 2 3; do
  ip netns exec host$i "$BIN/mpiexec" --hostfile hostfile --self 10.9.0.$i --key-file key --timeout 6 \
    sh -c 'touch running; for i in $(seq 30); do sleep 0.1; done' & shares+=($!)
done
await_file running; sleep 0.5
[ "$2" = control ] && chosen=${shares[*]} || chosen=${shares[0]}
kill -TSTP $chosen; sleep 8; kill -CONT $chosen
wait ${shares[0]}; status=$?
result follower_timeout $((status == 0)) status=$status
