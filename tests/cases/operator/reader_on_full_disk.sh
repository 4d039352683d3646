#!/usr/bin/env bash
# A job that only reads a finished queue's results, from a disk that is full, has nothing to write and must end with 0.
# With "control" it reads a checkpoint there.
[[ $OWN_MOUNTS ]] || OWN_MOUNTS=1 exec unshare -m "$0" "$@"
. "$(dirname "$0")/../lib/common.sh"
. "$HERE/operator.sh"
trap 'umount -l "$WORK/disk"; rm -rf "$WORK"' EXIT
build calls; mkdir disk; mount -t tmpfs -o size=2m none disk || exit 2
job -n 1 --checkpoint-dir disk/ck ./calls save:a:1 take:q:1 done:q:0 take:q:1 take:q:1 || exit 2
cat /dev/zero > disk/fill 2> /dev/null
[[ $control ]] && call=restore:a || call=result:q:0
job -n 1 --checkpoint-dir disk/ck ./calls $call
expect 0 $?
