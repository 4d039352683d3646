#!/usr/bin/env bash
# No fault. A queue is finished and dropped, and after a barrier a take gives another number of tasks. It must make a new queue. With "control" the sizes stay.
. "$(dirname "$0")/../lib/common.sh"
"$BIN/mpicc" -O1 "$HERE/other_sizes.c" -o program || exit 2
expect "all rounds" "$(job -n 9 --machines 3 ./program $control 2>&1 < /dev/null | head -1)"
