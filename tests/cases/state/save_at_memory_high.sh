#!/usr/bin/env bash
# A stand-in control group is at its memory.high, above which the kernel would throttle the engine. A save must be refused.
# In the control that limit is far off.
source "$(dirname "$(realpath "$0")")/../lib/common.sh"
"$BIN/mpicc" -O2 "$HERE/one_save.c" -o one_save || exit 2
mkdir group
echo max > group/memory.max
echo $(((control ? 4096 : 2048) << 20)) > group/memory.high
echo $((2030 << 20)) > group/memory.current
printf 'inactive_file 0\nactive_file 0\n' > group/memory.stat
said=$(unshare -rm sh -c 'mount --bind group /sys/fs/cgroup && exec "$@"' sh \
  setsid -w timeout -k 5 60 "$BIN/mpiexec" -n 2 --machines 2 ./one_save 2>&1)
[[ $control ]] && expect saved "$said"
expect "no memory" "$said"
