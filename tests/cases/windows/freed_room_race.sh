#!/usr/bin/env bash
# Under ulimit -f, each rank makes and frees a shared window of 10 MiB. They must never run out of room.
# With "control" barriers keep frees and allocations apart.
# shellcheck disable=SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
"$BIN/mpicc" "$HERE/freed_room_race.c" -o program || exit 2
ulimit -f 262144
expect "done" "$(job -n 4 ./program 40 2000 "alone${control:+-control}" < /dev/null 2> err)"
