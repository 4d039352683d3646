#!/usr/bin/env bash
# A member that offers its state is stopped, or its machine is drained, a few steps before its end. It must be done, or go on from a save.
# usage: finished_unsaved.sh BIN [term | drain | hold] [control]. With "control" the order comes half way.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"
"$BIN/mpicc" -O1 "$HERE/$NAME.c" -o last_steps || exit 2
tl() { timeout 60 "$BIN/tidelock" "$@"; }
[[ $control ]] && at=100 || at=194
command=(--members 1 -n 2 --machines 3 --slots 2 --checkpoint-every 600 -- ./last_steps "$WORK" "$at")
setsid "$BIN/tidelock" ensemble --timeout 100 --state runs "${command[@]}" > out 2>&1 < /dev/null & run=$!
until [[ -e nearly ]] || ! kill -0 $run; do sleep 0.02; done
case $* in *drain*) tl drain 0 ;; *hold*) tl stop --member 0 ;; *) kill -TERM $run ;; esac
wait $run || tl ensemble --state runs "${command[@]}" 2>> out
cat out; grep . runs/0/[0-9]/stdout
[[ -e runs/0/done ]] || result 0 "the member is not done"
grep -qs 'restored -' runs/0/2/stdout && result 0 "attempt 1 was neither saved nor counted, and attempt 2 began from nothing"
result 1
