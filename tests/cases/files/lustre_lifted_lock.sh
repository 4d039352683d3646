#!/usr/bin/env bash
# program_locks.c, where nothing names a lock's process, and the lock is let go for just the instant of each F_GETLK.
# Rank 1 must not take it for its own.
. "$(dirname "$0")/../lib/common.sh"
"$BIN/mpicc" "$HERE/program_locks.c" -o model && cc -shared -fPIC -DLIFTED "$HERE/lustre_locks.c" -o lustre.so || exit 2
LIMIT=20 job -n 2 env LD_PRELOAD=./lustre.so MOUNTED_WITH=flock ./model < /dev/null
expect 0 $?
