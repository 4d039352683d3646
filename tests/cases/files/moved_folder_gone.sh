#!/usr/bin/env bash
# A network file that takes no attributes is written beside a program's lock, and stays open. It is
# then moved, and its old folder is renamed. The window lock's next holder must be able to read it.
. "$(dirname "$0")/../lib/common.sh"
"$BIN/mpicc" "$HERE/moved_folder_gone.c" -o program && cc -shared -fPIC "$HERE/lustre_locks.c" -o lustre.so || exit 2
job -n 2 --machines 2 env LD_PRELOAD="$PWD/lustre.so" MOUNTED_WITH=flock NO_USER_XATTR=1 ./program ${control:+control} < /dev/null > out
expect "0 read 7" "$? $(cat out)"
