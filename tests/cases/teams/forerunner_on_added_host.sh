#!/usr/bin/env bash
# A team's host is cut off and expelled, and its rank runs on with a lock on its file. There is no spare, so the operator adds a host.
# The team fails there on that lock, within --expel-after, and so must be tried again. The control adds the host before the cut.
HERE=$(dirname "$(realpath "$0")") LAB_LIMIT=90
. "$HERE/../lib/lab.sh"
"$BIN/mpicc" -O1 "$HERE/locker.c" -o model || exit 2
hosts 4; ip address add 10.9.0.254/24 dev switch
"$BIN/mpiexec" --launcher ssh --launcher-exec "$W/rsh" -H 10.9.0.1:1,10.9.0.2:1,10.9.0.3:1 -n 3 --team-size 1 --expel-after 20 ./model > out 2> err &
job=$!
await_file started.2.1 || { cat err; exit 2; }
sleep 2
[ "$2" = control ] && { "$BIN/tidelock" add 10.9.0.4 > /dev/null; sleep 2; }
ip link set port3 nomaster
for _ in $(seq 150); do grep -q 'team 2 was ended' err && break; sleep 0.1; done
[ "$2" = control ] || "$BIN/tidelock" add 10.9.0.4 > /dev/null
for _ in $(seq 400); do grep -q 'team 2 is done' out || ! kill -0 $job 2>/dev/null && break; sleep 0.1; done
touch go; wait $job; status=$?
[ -z "$SHOW" ] || cat err out
result forerunner_on_added_host $((status == 0)) "status=$status $(tail -n 1 err)"
