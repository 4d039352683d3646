#!/usr/bin/env bash
# An earlier job synced 32 checkpoints. A sync of each must succeed after six of eight machines have crashed. The control loses two.
# shellcheck disable=SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
"$BIN/mpicc" "$HERE/old_sync.c" -o program || exit 2
synced() { job -n 8 --machines 8 --checkpoint-dir saves ./program "$1"; }
[[ $(synced 0) == 32 ]] || exit 2
expect 32 "$(synced $((control ? 2 : 6)))"
