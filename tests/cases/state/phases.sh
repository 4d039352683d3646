#!/usr/bin/env bash
# SIGTERM comes long after a name's last offer, its final save and its sync. The stop must not wait for it, or call it unwritten.
# usage: phases.sh BIN [control]     The control makes no offers.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"
"$BIN/mpicc" -O2 "$HERE/phases.c" -o model || exit 2
"$BIN/mpiexec" -n 2 --checkpoint-dir saved --grace 10 ./model ${control:+plain} 2> err &
sleep 6 && kill $! && began=$SECONDS
wait $!
expect "75 0 0" "$? $(grep -c 'spinup.*not written' err) $((SECONDS - began > 5))" "took $((SECONDS - began)) s; $(grep 'not written' err | xargs); on disk: $("$BIN/tidelock" checkpoints saved | awk 'NR > 1 {print $1, $2}' | xargs)"
