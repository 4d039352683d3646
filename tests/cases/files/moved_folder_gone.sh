#!/usr/bin/env bash
# A network file is written beside a program's lock, and stays open. It is
# then moved, and its old folder is renamed. The window lock's next holder must be able to read it.
# With "paused" the writer is stopped in its write, and until it has woken the read must be refused.
. "$(dirname "$0")/../lib/common.sh"
"$BIN/mpicc" "$HERE/moved_folder_gone.c" -o program && cc -shared -fPIC "$HERE/lustre_locks.c" -o lustre.so || exit 2
scene=${options[0]} options=()
job -n 2 --machines 2 env LD_PRELOAD="$PWD/lustre.so" MOUNTED_WITH=flock ./program ${control:+control} ${scene:+"$scene"} < /dev/null > out
expect "0 ${scene:+refused 0 }read 7" "$? $(xargs < out)"
