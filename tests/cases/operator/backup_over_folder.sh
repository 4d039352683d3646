#!/usr/bin/env bash
# A backup of a folder at rest is put back over it, with cp -a, after a later job has dropped the window by mistake ("dropped") or gone on.
# The next job must see the backup's window, or something must say that it does not. With "control" the folder is emptied first.
. "$(dirname "$0")/../lib/common.sh"
. "$HERE/operator.sh"
options=()
build counter
job -n 3 --machines 3 --checkpoint-dir ck ./counter add add sync > out 2>&1
cp -a ck backup
[[ $* == *dropped* ]] && later=drop || later=add
job -n 3 --machines 3 --checkpoint-dir ck ./counter $later > out 2>&1
[[ $control ]] && rm -r ck
cp -a backup/. ck/
tl checkpoints ck; checked=$?
got=$(job -n 1 --checkpoint-dir ck ./counter get 2>&1)
ls ck
[[ $checked != 0 ]] && result 1 "tidelock checkpoints tells of it"
expect "value 2" "$got"
