#!/bin/sh
# Two of five hosts are no longer heard by the rest, which expel them and save a newer checkpoint. Restores on the two still succeed, with
# the older one. With "pause" the cut is both ways, and the two pause for 1.5 s. The control cuts off one host only.
# "pause wide" cuts off three of seven, which are the registrar and both its successors. "still wide" pauses those for 7 s, together with their clocks.
# "still large" does the same to five of 66.
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" -O1 -w "$HERE/minority_restore.c" -o program || exit 2
hosts=5 few="1 3" many="2 4 5"
[ "$3" != wide ] || hosts=7 few="1 4 5" many="2 3 6 7"
[ "$3" != large ] || hosts=66 few="1 7 32 34 48" many=$(seq 66 | grep -vxE '1|7|32|34|48')
make_hosts $hosts
if [ "$2" = still ]; then
  cc -DCLOCK -shared -fPIC -pthread "$HERE/../epochs/still_clock_post.c" -o clock.so || exit 2
  export LD_PRELOAD="$PWD/clock.so"
fi
start_job 50 -n $hosts --expel-after 5 ./program state-4  # a name whose records host 3 keeps; its copies are on hosts 1 and 3
unset LD_PRELOAD
case $2 in pause) pause=1.5 ;; still) pause=7 ;; *) pause= ;; esac
case "$*" in *control) few=1 many=$(seq 2 $hosts) ;; esac
from() { echo "ip saddr { $(printf '10.99.0.%s,' "$@") }"; }
for a in $few; do [ -z "$pause" ] || drop "$a" "$(from $many)"; done
for b in $many; do drop "$b" "$(from $few)"; done
if [ -n "$pause" ]; then
  pids=$(for h in $few; do ip netns pids "host-$h"; done)
  sleep 1; kill -STOP $pids; sleep "$pause"; kill -CONT $pids
fi
for _ in $(seq 400); do [ -e judged ] && break; sleep 0.1; done
sleep 0.2
kill -KILL $(for h in $HOSTS; do ip netns pids "host-$h"; done) 2> /dev/null
wait
echo "$(grep -h '^RESULT' out.1 || cat out.*); $(grep -h '^saved' out.2)"
grep -q '^RESULT.* ok=1' out.1
