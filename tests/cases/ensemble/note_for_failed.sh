#!/usr/bin/env bash
# A member has failed. Its folder is moved away, and a note is left in its place. The next command must run the member that it adds.
# With "control" no note is left.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
run() { setsid -w timeout -k 5 60 "$BIN/tidelock" ensemble --state runs -n 1 "$@" -- sh -c '[ $TIDELOCK_MEMBER != 0 ]' < /dev/null; }
run --members 2
mv runs/0 blown-up; [[ $control ]] || echo 'blew up; see ../blown-up' > runs/0
run --members 3
expect "1 2" "$? $(find runs -name 'done' | wc -l)" "(status, done members)"
