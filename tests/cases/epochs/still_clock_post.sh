#!/bin/sh
# still_clock_post.sh BIN [control|together|lock|store]: see still_clock_post.c. Host 1 is stopped, and soon loses what arrives; its rank
# wakes up to 0.1 s before its engine. together: all wake at once, and chance decides. control: the clock keeps running.
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" "$HERE/still_clock_post.c" -o program || exit 2
cc -DCLOCK -shared -fPIC -pthread "$HERE/still_clock_post.c" -o clock.so || exit 2
await() { for _ in $(seq "$2"); do [ -e "$1" ] && return; sleep 0.005; done; }
make_hosts 2
[ "$2" = control ] || export LD_PRELOAD="$PWD/clock.so"
start_job 40 -n 2 ./program "$2"
unset LD_PRELOAD
paused=$(ip netns pids host-1) rank=$(sed -n 's/^ready //p' out.*)
touch rest; await resting 200
kill -STOP $paused
touch go; sleep 0.02
drop_both_ways 1 ''
await told 2000
[ "$2" = together ] || { kill -CONT "$rank"; await saved 15; }
kill -CONT "$rank" $paused
heal
touch healed
wait
echo "$(grep -h '^RESULT' out.* || cat out.*) $(grep -h '^origin' out.*)"
grep -q '^RESULT.* ok=1' out.*
