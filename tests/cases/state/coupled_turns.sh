#!/usr/bin/env bash
# Three coupled components with 72 MB a rank offer for over 30 s, with an interval of 2 s and ample memory. Each must have a save from the last third.
# usage: coupled_turns.sh BIN [control]     The control has 60 MB a rank, with which groups take no turns.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"
"$BIN/mpicc" -O2 "$HERE/coupled_turns.c" -o model || exit 2
steps=$(LIMIT=100 job -n 18 --machines 6 --checkpoint-every 2 ./model "$([[ $control ]] && echo 60 || echo 72)" 100 300) || exit 2
expect 3 "$(xargs -n 1 <<< "$steps" | awk '$1 >= 200' | wc -l)" "last saves, of 300 steps: $steps"
