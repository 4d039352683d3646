#!/usr/bin/env bash
# alias_in_write.sh BIN create|attach|remap|owner: see alias_in_write.c.
. "$(dirname "$0")/../lib/common.sh"
"$BIN/mpicc" "$HERE/alias_in_write.c" -o program &&
  cc -shared -fPIC "$HERE/held_write.c" -o held.so || exit 2
options=() memory=$(mktemp -p /dev/shm) && truncate -s 4096 "$memory" || exit 2
trap 'rm -rf "$WORK" "$memory"' EXIT
# The maker of an alias waits for the write. The others do not, so theirs can be held for as long as it takes.
if [[ $2 == owner || $2 == remap ]]; then export HOLD_MS=20000; else export HOLD_MS=500; fi
# The held thread may keep both neighbours waiting by chance, which would hide the fault of "remap".
if [[ $2 == remap ]]; then rounds=3; else rounds=1; fi
while ((rounds--)); do
  rm -f [0-5] writing stored written
  LD_PRELOAD=$PWD/held.so job -n 6 --machines 2 --bind-to none ./program "$2" "$memory" < /dev/null || exit
done
