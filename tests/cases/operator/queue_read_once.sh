#!/usr/bin/env bash
# Reads of the folder fail with ESTALE just as a later job first takes from a queue, whose image is whole. That job must go on, or give 75.
# The control's disk is well again by then.
. "$(dirname "$0")/../lib/common.sh"
. "$HERE/operator.sh"
build calls; gcc -O1 -w -shared -fPIC "$HERE/bad_disk.c" -o bad_disk.so -ldl || exit 2
job -n 1 --checkpoint-dir ck ./calls take:q:1 sync:q > first 2>&1
grep -q "sync:q succeeded" first || { cat first; exit 2; }
[[ $control ]] || echo "100 116 p" > flag
LD_PRELOAD=$WORK/bad_disk.so BAD_DISK=$WORK/flag BAD_PATH=/ck/queue- \
  job -n 1 --checkpoint-dir ck ./calls take:q:1 remove:flag take:q:1 done:q:0 take:q:1 take:q:1 > out 2>&1
status=$?
result $((status == 0 || status == 75)) "status $status: $(cat out)"
