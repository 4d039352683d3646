#!/bin/bash
# A scheduler suspends and resumes a --self job: SIGTSTP, and later SIGCONT, to every share's mpiexec. It must run on each time.
# The control signals one share only.
here=$(dirname "$(realpath "$0")"); LAB_LIMIT=120
. "$here/../lib/lab.sh"
n=${HOSTS:-4}; hosts $n; seq -f 10.9.0.%g $n > hostfile; (umask 077; head -c 32 /dev/urandom > key)
"$BIN/mpicc" "$here/../launch/ticker.c" -o model || exit 2
for i in $(seq $n); do
  ip netns exec host$i "$BIN/mpiexec" --hostfile hostfile --self 10.9.0.$i --key-file key --expel-after 5 ./model > out.$i 2>&1 & shares+=($!)
done
[ "$2" = control ] && shares=("${shares[0]}")
await_file tick || exit 2
ok=1
for round in $(seq 15); do
  for pid in "${shares[@]}"; do kill -TSTP $pid; sleep "${STOP_GAP:-0.002}"; done; sleep 0.3
  for pid in "${shares[@]}"; do kill -CONT $pid; sleep "${GAP:-0.05}"; done; sleep 0.3
  rm -f tick; await_file tick || { ok=0; break; }
done
[ $ok = 1 ] || { tail out.*; ps -eo pid,stat,comm; }
result suspend_all_shares $ok round=$round
