#!/usr/bin/env bash
# program_locks.c with a second lock, to the end of the file, on a file system that does not say whose a lock is.
. "$(dirname "$0")/../lib/common.sh"
"$BIN/mpicc" "$HERE/program_locks.c" -o model && cc -shared -fPIC "$HERE/lustre_locks.c" -o lustre.so || exit 2
LIMIT=20 job -n 2 env LD_PRELOAD=./lustre.so MOUNTED_WITH=flock ./model tail < /dev/null
expect 0 $?
