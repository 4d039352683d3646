#!/usr/bin/env bash
# 32 machines, no fault. Rank 0 holds a mirrored window's lock, while the 127 other ranks of its machine each ask to read 256 KiB.
# Its unlock must take under a second. With "control" they read 8 KiB.
. "$(dirname "$0")/../lib/common.sh"
"$BIN/mpicc" -O1 "$HERE/unlock_behind_readers.c" -o program || exit 2
out=$(job -n 128 --machines 32 --spare-machines 31 ./program "$([[ $control ]] && echo 8192 || echo 262144)" < /dev/null)
[[ $out =~ ^unlock_ms=[0-9]{1,3}$ ]] && ok=1 || ok=0
result $ok "$out"
