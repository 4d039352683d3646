#!/usr/bin/env bash
# A failed attempt is kept under a number (a date would give 20 million folders). A later command sees it, and then it is tidied away.
# The retry must make one folder. With "control" it stays.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
run() { setsid -w timeout -k 5 60 "$BIN/tidelock" ensemble --state runs -n 1 "$@" -- sh -c '[ $TIDELOCK_MEMBER/$TIDELOCK_ATTEMPT != 0/1 ]' < /dev/null; }
run --members 1
mv runs/0/1 runs/0/2027
run --members 2
[[ $control ]] || rm -r runs/0/2027
run --members 2 --retry-failed
count=$(find runs/0 -mindepth 1 -maxdepth 1 -type d | wc -l)
result $((count < 10)) "$count entries"
