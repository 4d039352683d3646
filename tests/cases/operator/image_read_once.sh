#!/usr/bin/env bash
# Reads of the folder fail with ESTALE for a moment, just as a later job opens a window. Then the disk is well, and the image is whole.
# The second open must succeed. With "control" the name is a checkpoint's, whose second restore does.
. "$(dirname "$0")/../lib/common.sh"
. "$HERE/operator.sh"
build counter; build calls; gcc -O1 -w -shared -fPIC "$HERE/bad_disk.c" -o bad_disk.so -ldl || exit 2
if [[ $control ]]; then call=restore files=pack; job -n 1 --checkpoint-dir ck ./calls save:tickets:1
else call=open files=window; job -n 1 --checkpoint-dir ck ./counter add; fi
echo "100 116 p" > flag
LD_PRELOAD=$WORK/bad_disk.so BAD_DISK=$WORK/flag BAD_PATH=/ck/$files- job -n 1 --checkpoint-dir ck ./calls $call:tickets remove:flag $call:tickets > out
cat out; tl checkpoints ck
expect "$call:tickets succeeded" "$(tail -n 1 out)"
