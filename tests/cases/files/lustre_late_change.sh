#!/usr/bin/env bash
# late_change.c on a file system that is not local, and does not say whose a lock is. No hidden file may stay.
. "$(dirname "$0")/../lib/common.sh"
"$BIN/mpicc" "$HERE/late_change.c" -o model && cc -shared -fPIC "$HERE/lustre_locks.c" -o lustre.so || exit 2
scenes=("${options[@]}") options=()
((${#scenes[@]})) || scenes=(within_ofd within_let_go{,_no_descriptor})
lustre=(env LD_PRELOAD="$PWD/lustre.so" MOUNTED_WITH=flock)
LIMIT=30 job -n 4 --machines 4 --hold-limit 1 "${lustre[@]}" ./model "${scenes[@]}" < /dev/null > out
expect "0 0" "$? $(find . -name '.lock-*' | wc -l)"
