#!/usr/bin/env bash
# A job's host hangs in its first write of a name. The operator deletes the file job-*, as the manual says. A new job drops that name and ends.
# Then the old job's write goes on. A third job must find nothing. With "control" the name is a checkpoint's.
. "$(dirname "$0")/../lib/common.sh"
. "$HERE/operator.sh"
build counter; build calls; gcc -O1 -w -shared -fPIC "$HERE/bad_disk.c" -o bad_disk.so -ldl || exit 2
[[ $control ]] && files=pack- old=(./calls save:tickets:5 sync:tickets) || files=draft- old=(./counter add sync)
echo "100 -1 s" > flag
LD_PRELOAD=$WORK/bad_disk.so BAD_DISK=$WORK/flag BAD_PATH=/ck/$files job -n 1 --checkpoint-dir ck "${old[@]}" > out 2>&1 & run=$!
await 'compgen -G "ck/$files*" > /dev/null'
rm ck/job-*
job -n 1 --checkpoint-dir ck ./calls drop:tickets
rm flag; wait $run
cat out
expect "" "$(tl checkpoints ck | grep tickets)" "and a third job reads $(job -n 1 --checkpoint-dir ck ./counter get 2> /dev/null)"
