#!/bin/bash
# A --self job is suspended, and then a host that followed is cut off. Its rank must stay stopped. The control has no cut.
# With "leader", the host that was suspended first is cut off instead, and the others must resume.
here=$(dirname "$(realpath "$0")"); LAB_LIMIT=90
. "$here/../lib/lab.sh"
hosts 3; seq -f 10.9.0.%g 3 > hostfile; (umask 077; head -c 32 /dev/urandom > key)
"$BIN/mpicc" "$here/ticker.c" -o model || exit 2
for i in 1 2 3; do
  ip netns exec host$i "$BIN/mpiexec" --hostfile hostfile --self 10.9.0.$i --key-file key sh -c 'echo $$ > rank$TIDELOCK_RANK; exec ./model' > out.$i 2>&1 & shares+=($!)
done
await_file tick || exit 2
is_stopped() { [[ $(ps -o stat= -p "$(cat rank2)") == T* ]]; }
kill -TSTP "${shares[0]}"
until is_stopped; do sleep 0.1; done
if [[ $2 == leader ]]; then
  until [[ $(ps -o stat= -p "$(cat rank1)") == T* ]]; do sleep 0.1; done
  ip link set port1 nomaster
  while is_stopped; do sleep 0.1; done
  kill -0 "$(cat rank2)"
  result resumes_alone $((!$?))
fi
[[ $2 == control ]] || ip link set port3 nomaster
for ((end = SECONDS + 60; SECONDS < end; )); do
  is_stopped || result resumes_alone 0 "it ran again after $SECONDS s"
  sleep 0.2
done
result resumes_alone 1
