#!/bin/sh
# late_copy.sh BIN [atomic]: see late_copy.c. Host 3's rank wakes before its engine.
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" "$HERE/late_copy.c" -o program || exit 2
cc -DCLOCK -shared -fPIC -pthread "$HERE/../epochs/still_clock_write.c" -o clock.so || exit 2
await() { for _ in $(seq 400); do [ -e "$1" ] && return; sleep 0.05; done; }
make_hosts 3
export LD_PRELOAD="$PWD/clock.so"
start_job 50 -n 3 --expel-after 5 ./program ${2:+"$2"}
unset LD_PRELOAD
paused=$(ip netns pids host-3) rank=$(sed -n 's/^ready //p' out.*)
kill -STOP $paused
await expelled
sleep 0.3
kill -CONT "$rank"
await counts
sleep 0.3
kill -CONT $paused
sleep 0.5
touch "done"
wait
echo "$(grep -h '^RESULT' out.* || cat out.*) $(cat counts)"
grep -q '^RESULT.* ok=1' out.*
