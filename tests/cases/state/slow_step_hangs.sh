#!/usr/bin/env bash
# No fault. One step is slow at rank 0, while rank 1 waits for it on a shared window. usage: slow_step_hangs.sh BIN [control] sync|load|fetch|free|barrier
# The control has no slow step.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"
how=${options[0]} options=()
"$BIN/mpicc" -O1 "$HERE/$NAME.c" -o model || exit 2
expect finished "$(job -n 2 --timeout 25 --grace 1 ./model "$how" ${control:+quick} 2>&1)"
