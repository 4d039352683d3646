#!/usr/bin/env bash
# alias_in_write.sh BIN create|attach|owner: see alias_in_write.c.
. "$(dirname "$0")/../lib/common.sh"
"$BIN/mpicc" "$HERE/alias_in_write.c" -o program &&
  cc -shared -fPIC "$HERE/held_write.c" -o held.so || exit 2
options=() memory=$(mktemp -p /dev/shm) && truncate -s 4096 "$memory" || exit 2
trap 'rm -rf "$WORK" "$memory"' EXIT
# A neighbour waits for the write. The owner does not, so its write can be held for as long as it takes.
if [[ $2 == owner ]]; then export HOLD_MS=20000; else export HOLD_MS=500; fi
LD_PRELOAD=$PWD/held.so job -n 6 --machines 2 --bind-to none ./program "$2" "$memory" < /dev/null
