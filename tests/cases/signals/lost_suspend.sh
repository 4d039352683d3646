#!/bin/bash
# Ctrl-Z must stop every host, though one's connection to mpiexec has just been reset. Forms: cut (that host cannot hear mpiexec),
# pause (a rehearsed pause of its machine ends meanwhile), control.
. "$(dirname "$(realpath "$0")")/../lib/lab.sh"
hosts 3
ip netns exec host1 "$BIN/mpiexec" --timeout 40 -H 10.9.0.2,10.9.0.3 --launcher-exec $W/rsh \
  sh -c 'echo $$ > pid; touch running; until [ -e end ]; do sleep .1; done' : sh -c 'touch running1' & job=$!
await_file running && await_file running1 || exit 2
stopped() { grep -q '^State:.T' "/proc/$1/status"; }
await_stop() { for _ in $(seq 100); do stopped "$1" && break; sleep 0.1; done; }
engine=$(awk '/^PPid/ { print $2 }' "/proc/$(cat pid)/status")
on 1 nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }' || exit 2
case $2 in
  control) ;;
  cut) on 2 nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c ip saddr 10.9.0.1 drop' ;;
  pause) on 1 "$BIN/tidelock" fault pause --machine 0 --for 2 || exit 2; await_stop "$engine" ;;
  *) on 1 nft 'add rule ip t c ip saddr 10.9.0.2 meta l4proto tcp counter reject with tcp reset'
     for _ in $(seq 500); do on 1 nft list ruleset | grep -q 'packets [1-9]' && break; sleep 0.01; done
     on 1 nft flush ruleset ;;
esac
kill -TSTP $job
await_stop $job
sleep 3; stopped "$engine"; held=$((!$?))
on 2 nft flush ruleset; kill -CONT $job; touch end; wait $job; status=$?
result lost_suspend $((held && status == 0)) held=$held status=$status
