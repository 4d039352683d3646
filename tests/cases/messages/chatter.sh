#!/bin/bash
# chatter.c on three of five hosts, while they use early copies and meet each of the given faults at a random rank.
# usage: [THREADS=1] [PER_HOST=2] [LOSE_ONE_IN=2000] chatter.sh BIN FAULT... At most two faults may end a machine.
. "$(dirname "$0")/../lib/lab.sh"
hosts 5; "$BIN/mpicc" -O1 -pthread "$LIB/../messages/chatter.c" -o chatter || exit 2
per_host=${PER_HOST:-1}
[ -z "$LOSE_ONE_IN" ] || for i in 1 2 3 4 5; do
  on $i nft "add table ip f; add chain ip f in { type filter hook input priority 0; }; add rule ip f in numgen random mod $LOSE_ONE_IN 0 drop" || exit 2
done
on 1 "$BIN/mpiexec" -n $((3 * per_host)) -H "$(printf "10.9.0.%d:$per_host," 2 3 4 5)10.9.0.1:$per_host" --spare-machines 2 --bind-to none \
  --launcher-exec $W/rsh --expel-after 5 ./chatter ${THREADS:+threads} > out &
job=$!

await_rounds() { rm -f running; await_file running && ! grep -q RESULT out || { cat out; result chatter 0 "stuck after ${fault:-the start}"; }; }
pause() { kill -STOP "${@:2}"; sleep "$1"; kill -CONT "${@:2}"; }
cut() { ip link set "port$host" nomaster; sleep "$1"; ip link set "port$host" master switch; }
for fault in "${@:2}"; do
  await_rounds
  host=1
  while [ $host = 1 ]; do # which has mpiexec
    rank=$((RANDOM % (3 * per_host)))
    read -r pid engine generation < rank.$rank
    host=$(ip netns identify "$pid") host=${host#host}
  done
  case $fault in
    kill) touch "spared.$generation.$rank"; kill -KILL "$pid" ;;
    crash) kill -KILL "$engine" ;;
    stop_rank=*) pause "${fault#*=}" "$pid" ;;
    stop_engine=*) pause "${fault#*=}" $(ps -o ppid= "$engine") "$engine" ;; # its parent would resume it
    stop_host=*) pause "${fault#*=}" $(ip netns pids "host$host") ;;
    cut=*) cut "${fault#*=}" ;;
  esac
  await_rounds
done
await_rounds
touch stop; wait $job; status=$?
read -r rounds copies < <(awk '/^generation/ { rounds += $6; copies += $8 } END { print rounds, copies }' out)
grep RESULT out
result chatter $((status == 0 && $(grep -c finished out) == 1)) status=$status rounds="$rounds" copies="$copies"
