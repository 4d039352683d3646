#!/usr/bin/env bash
# The loop of docs/guide.md. The folder's disk has no room for another file or subfolder for 8 s (a quota of files; "ext4": no free block).
# Meanwhile machine 0 is killed, or ("drain") drained. The job must finish with 0. With "control" it is machine 1, which writes no catalog.
[[ $OWN_MOUNTS ]] || OWN_MOUNTS=1 exec unshare -m "$0" "$@"
. "$(dirname "$0")/../lib/common.sh"
. "$HERE/operator.sh"
options=()
trap 'umount -l "$WORK/disk"; rm -rf "$WORK"' EXIT
build model; mkdir disk
if [[ $* == *ext4* ]]; then
  truncate -s 16M image && mkfs.ext4 -q -m 0 image && mount -o loop image disk || exit 2
else
  mount -t tmpfs -o size=16m,nr_inodes=100 none disk || exit 2
fi
setsid "$BIN/mpiexec" --timeout 100 -n 6 --team-size 2 --machines 4 --spare-machines 1 --checkpoint-dir disk/ck ./model 15 40 50 16 > out 2>&1 < /dev/null &
run=$!
await 'grep -q "^step q/2 10" out'
{ [[ $* == *ext4* ]] && cat /dev/zero > disk/fill; for ((i = 0; i < 3000; i++)); do mkdir disk/fill$i || break; done; } 2> /dev/null
[[ $control ]] && machine=1 || machine=0
[[ $* == *drain* ]] && tl drain $machine || tl fault kill --machine $machine
for _ in $(seq 80); do kill -0 $run 2> /dev/null && sleep 0.1; done
rm -r disk/fill*
wait $run; status=$?
grep -v '^step\|^restored\|^done' out
expect 0 $status "with $(grep -c '^done' out) of 15 tasks done"
