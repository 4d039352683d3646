#!/usr/bin/env bash
# A member's results leave one block of the disk free. If the run counts it as done, the next command must not run it again.
# With "control" they leave eight.
# shellcheck source=/dev/null
. "$(dirname "$(realpath "$0")")/../lib/lab.sh"
mkdir disk && mount -t tmpfs -o size=1m none disk || exit 2
blocks=1; [[ $2 == control ]] && blocks=8
ensemble() {
  setsid -w timeout -k 5 25 "$BIN/tidelock" ensemble --state disk/runs --members 2 --machines 3 --slots 1 -n 1 --expel-after 5 -- sh -c \
    "[ \$TIDELOCK_MEMBER = 0 ] || exit 0; echo >> $W/ran; [ -e $W/again ] && exit; sleep 1; cat /dev/zero > big 2> /dev/null; truncate -s -$((blocks * $(getconf PAGESIZE))) big"
}
ensemble 2>&1 | tee first
mount -o remount,size=4m disk; touch again
ensemble || exit 2
result last_block $(($(wc -l < ran) == 1 || $(grep -c '2 of 2 members done' first) == 0)) "runs=$(wc -l < ran)"
