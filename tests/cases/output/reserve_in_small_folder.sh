#!/bin/bash
# /tmp is read-only, and the working directory has 12 MiB. A rank must be able to write 10 MiB there. In the control /tmp has room.
. "$(dirname "$(realpath "$0")")/../lib/lab.sh"
hosts 2; export TMPDIR=$W
[ "$2" = control ] || { mount --rbind /tmp /tmp && mount -o remount,bind,ro /tmp; } || exit 2
mkdir small && mount -t tmpfs -o size=12m none small || exit 2
on 1 "$BIN/mpiexec" --timeout 40 -H 10.9.0.2 --launcher-exec $W/rsh -wdir $W/small dd if=/dev/zero of=result bs=1M count=10
result reserve_in_small_folder $((!$?))
