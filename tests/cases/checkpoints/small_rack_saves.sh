#!/bin/bash
# As small_rack.sh, but the program goes on saving after the crash. Each host has memory for about seven copies,
# where the manual asks for two, so no save may fail for lack of it. With "control" the hostfile names no racks.
HERE=$(dirname "$(realpath "$0")") LAB_LIMIT=90
. "$HERE/../lib/lab.sh"
"$BIN/mpicc" -O1 "$HERE/small_rack_saves.c" -o program || exit 2
hosts 8
(umask 077; head -c 32 /dev/urandom > key)
for h in {1..8}; do
  [[ $2 == control ]] || domain=domain=rack$((h <= 6 ? 1 : 2))
  echo "10.9.0.$h slots=1 $domain"
done > hosts
for h in {1..8}; do
  (ulimit -v 1200000; TIDELOCK_RUN_DIR=$W/jobs$h on "$h" setsid -w timeout -k 5 70 "$BIN/mpiexec" --hostfile hosts --self "10.9.0.$h" \
    --key-file key -n 8 ./program > "out.$h" 2>&1) 2> /dev/null &
done
for _ in {1..200}; do grep -qs ^ready out.1 && break; sleep 0.1; done
grep -q ^ready out.1 || { cat out.*; exit 2; }
ip netns pids host8 | xargs kill -KILL
sleep 5
touch go
wait
[[ $(cat out.* | grep -cx failed=0) == 7 ]] && ok=1 || ok=0
result small_rack_saves $ok "of each rank's 30 saves: $(grep -h ^failed= out.* | xargs)"
