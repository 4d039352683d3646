#!/bin/bash
# As system/wrapped_orphan, but the wrapper runs the rank under `timeout`, which gives it a process group of its own. Its host's agent and
# engine are killed. The rank must end too, or get an error. With "control" it stays in the wrapper's group.
. "$(dirname "$0")/../lib/lab.sh"
hosts 2; seq -f 10.9.0.%g 2 > hostfile; (umask 077; head -c 32 /dev/urandom > key)
"$BIN/mpicc" "$LIB/../signals/wrapped_orphan.c" -o model || exit 2
[ "$2" = control ] && how=--foreground
for i in 1 2; do
  on $i setsid -w "$BIN/mpiexec" -n 2 --hostfile hostfile --key-file key --self 10.9.0.$i sh -c "timeout $how 50 ./model; exit" > out$i 2>&1 &
done
await_file pid.1 && sleep 0.2 || exit 2
rank=$(cat pid.1)
kill -KILL $(ps -o pid=,comm= -p "$(ip netns pids host2 | paste -sd,)" | awk '/tidelock-/ { print $1 }') || exit 2
ended() { [[ -e told.1 || $(ps -o state= -p $rank) != [RSD] ]]; }
for _ in $(seq 65); do ended || sleep 0.1; done
ended; result timeout_orphan $((!$?))
