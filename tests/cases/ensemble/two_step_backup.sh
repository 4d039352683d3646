#!/usr/bin/env bash
# A backup copies runs/* between two runs, and the hidden names after the second. The member that it never saw must
# run again. With "control" the hidden names are copied first.
# shellcheck disable=SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
run() { setsid -w timeout -k 5 30 "$BIN/tidelock" ensemble --state runs --members "$1" -n 1 -- echo result < /dev/null || exit 2; }
steps=('runs/[0-9]*' 'runs/.[a-z]*')
copy() { compgen -G "${steps[$1]}" | xargs cp -a -t backup || exit 2; }
mkdir backup
run 1
copy $((control ? 1 : 0))
run 2
copy $((control ? 0 : 1))
rm -r runs && mv backup runs
run 2
expect result "$(cat runs/1/done/stdout)"
