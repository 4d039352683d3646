#!/bin/sh
# A lock's holder is struck, and then each of two waiters, GAP (2.5) seconds apart and before its
# grant. The last waiter must get the lock within 5 s, and 0.6 s for each of the two.
# usage: in_a_row.sh BIN stop|cut [all|control]
#   all      the last waiter calls MPI_Win_lock_all
#   control  only the holder is struck
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" -w "$HERE/in_a_row.c" -o program || exit 2
make_hosts 8
start_job 60 -n 8 ./program "$3"
victims=${VICTIMS:-1 2 3}
[ "$3" = control ] && victims=1
began=$(date +%s%3N)
for rank in $victims; do
  grep -q '^granted7' out.* && break
  if [ "$2" = stop ]; then kill -STOP "$(sed -n "s/^pid$rank //p" out.*)"; else drop_both_ways $((rank + 1)) ""; fi
  sleep "${GAP:-2.5}"
done &
striker=$!
for _ in $(seq 500); do grep -q '^granted7' out.* && break; sleep 0.05; done
waited=$(($(date +%s%3N) - began))
wait $striker
grep -h '^tidelock\|^granted' out.* | cut -c 1-160
end_hosts
ok=$((waited < 6200))
echo "RESULT name=in_a_row ok=$ok waited_ms=$waited"
[ $ok = 1 ]
