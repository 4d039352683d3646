#!/bin/bash
# tidelock status must show ranks that wait in a save. usage: unseen_save.sh BIN [control]
# "control" waits for the same silent machines in a barrier.
bin=$(realpath "$1") here=$(dirname "$(realpath "$0")") work=$(mktemp -d) ok=0
trap 'rm -rf "$work"' EXIT
export TIDELOCK_RUN_DIR=$work/run; ulimit -c 0; cd "$work" || exit 2
"$bin/mpicc" "$here/unseen_save.c" -o program || exit 2
"$bin/mpiexec" --timeout 30 -n 4 --machines 4 ./program ${2:+"$2"} </dev/null &
for _ in $(seq 100); do [ -e ready ] || sleep 0.1; done
# A save does without one silent machine after about 4 s, which is as long as a status may take.
for machine in 2 3; do "$bin/tidelock" fault silence --machine $machine --for 8; done
sleep 0.3; touch go
for _ in $(seq 30); do
  sleep 0.2
  stall=$("$bin/tidelock" status --prometheus | awk '/^tidelock_stall_seconds/ { print int($2) }')
  [ "${stall:-0}" -ge 1 ] && break
done
touch end; wait
[ "$stall" -ge 1 ] && ok=1
echo "RESULT name=unseen_save ok=$ok stall_seconds=$stall"; [ $ok = 1 ]
