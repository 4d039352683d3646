#!/bin/bash
# In each of two jobs a host cannot reach mpiexec, and has no room for its rank's output. Neither job may exit 0.
# One mpiexec is stopped for a while, and must name the loss. The other is cut off for good. In the control there is room.
. "$(dirname "$(realpath "$0")")/../lib/lab.sh"
hosts 5; export TMPDIR=$W
mount --rbind /tmp /tmp && mount -o remount,bind,ro /tmp || exit 2  # the spool's second choice
[ "$2" = control ] && size=64m || size=64k
cat > model <<'END'
#!/bin/sh
touch $1.set$TIDELOCK_RANK; until [ -e $1.go ]; do sleep .1; done
[ $TIDELOCK_RANK = 1 ] || exit 0
seq 3000000; touch $1.printed; until [ -e $1.end ]; do sleep .1; done
END
chmod +x model
start() {
  mkdir "$1" && mount -t tmpfs -o size=$size none "$1" || exit 2
  ip netns exec host1 "$BIN/mpiexec" --timeout 50 -H "$2" --launcher-exec $W/rsh -wdir "$W/$1" $W/model "$W/$1" > /dev/null 2> "$1.err" &
}
start healed 10.9.0.2,10.9.0.3; healed=$!
start lasting 10.9.0.4,10.9.0.5; lasting=$!
for job in healed lasting; do await_file $job.set0 && await_file $job.set1 || exit 2; done
on 1 nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c ip saddr 10.9.0.5 drop' || exit 2
kill -STOP $healed; touch healed.go lasting.go
await_file healed.printed && await_file lasting.printed || exit 2
kill -CONT $healed
for _ in $(seq 200); do grep -q 'could not reach' healed.err && break; sleep 0.1; done
touch healed.end lasting.end
wait $healed; healed=$?; wait $lasting; lasting=$?; cat ./*.err
if [ "$2" = control ]; then result full_spool $((healed == 0 && lasting == 0)); fi
named=$(grep -c 'lost output.*No space left' healed.err)
result full_spool $((healed == 1 && named == 1 && lasting == 1)) healed=$healed named=$named lasting=$lasting
