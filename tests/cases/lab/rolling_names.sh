#!/usr/bin/env bash
# A model saves under a new name, and then drops the last. After an orderly time limit, the folder must hold a save.
# usage: rolling_names.sh BIN [control]     The control syncs the new save before the drop.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"
"$BIN/mpicc" -O2 "$HERE/rolling_names.c" -o model || exit 2
empty=0
for milliseconds in 50 100 450; do
  job -n 2 --machines 2 --checkpoint-dir "saved$milliseconds" --timeout 6 ./model "$milliseconds" ${control:+sync} > out
  "$BIN/tidelock" checkpoints "saved$milliseconds" | grep -q 'restart.*whole' || empty=$((empty + 1))
done
expect 0 "$empty" "of 3 folders have no save at all"
