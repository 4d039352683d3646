#!/bin/bash
# Two racks of two hosts. The holder of a second copy crashes while the other host of its rack is short of memory, for 3 s.
# The copy goes to the saver's own rack. 15 s after the shortage has ended, that rack fails, and the checkpoint must survive.
# With "control" there is no shortage.
HERE=$(dirname "$(realpath "$0")")
. "$HERE/../lib/lab.sh"
"$BIN/mpicc" -O1 "$HERE/passing_shortage.c" -o program || exit 2
hosts 4
(umask 077; head -c 32 /dev/urandom > key)
for h in {1..4}; do echo "10.9.0.$h slots=1 domain=rack$((h <= 2 ? 1 : 2))"; done > hosts
for h in {1..4}; do
  (ulimit -Sv 4000000; TIDELOCK_RUN_DIR=$W/jobs$h on "$h" setsid -w timeout -k 5 50 "$BIN/mpiexec" --hostfile hosts --self "10.9.0.$h" \
    --key-file key -n 4 ./program > "out.$h" 2>&1) 2> /dev/null &
done
for _ in {1..200}; do grep -qs ^ready out.1 && break; sleep 0.1; done
grep -q ^ready out.1 || { cat out.*; exit 2; }
engine() { for pid in $(ip netns pids "host$1"); do [[ $(< "/proc/$pid/comm") == tidelock-engine ]] && echo "$pid"; done; }
kib() { awk -v key="$2:" '$1 == key { print $2 }' "/proc/$(engine "$1")/status"; }
crash() { for signal in STOP KILL; do for h; do ip netns pids "host$h"; done | xargs kill -$signal; done; }
holder=$(($(kib 3 RssAnon) > $(kib 4 RssAnon) ? 3 : 4)); other=$((7 - holder))
[[ $2 == control ]] || prlimit --pid "$(engine $other)" --as=$((($(kib $other VmSize) + 50000) * 1024)): || exit 2
crash $holder
sleep 3
prlimit --pid "$(engine $other)" --as=4096000000: || exit 2
sleep 15
held=$(kib $other RssAnon)
crash 1 2
sleep 1; touch go; wait
grep -q '^lost=0' "out.$other" && ok=1 || ok=0
result passing_shortage $ok "$(grep ^lost= "out.$other") kib_in_other_rack=$held"
