#!/usr/bin/env bash
# The folder's disk is full, and a job drops a mirrored window to make room. With "control" the disk has room.
[[ $OWN_MOUNTS ]] || OWN_MOUNTS=1 exec unshare -m "$0" "$@"
. "$(dirname "$0")/../lib/common.sh"
. "$HERE/operator.sh"
trap 'umount -l "$WORK/disk"; rm -rf "$WORK"' EXIT
build calls; mkdir disk; mount -t tmpfs -o size=1m none disk || exit 2
job -n 1 --checkpoint-dir disk/ck ./calls open:a sync:a || exit 2
[[ $control ]] || cat /dev/zero > disk/fill 2> /dev/null
expect "drop:a succeeded" "$(job -n 1 --checkpoint-dir disk/ck ./calls drop:a)"
