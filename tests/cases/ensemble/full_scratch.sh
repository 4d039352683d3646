#!/usr/bin/env bash
# One member has its stdout on another disk, which is full. The others must be done (EN2). With "control" it
# has room.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
ensemble() { setsid -w timeout -k 5 30 "$BIN/tidelock" ensemble -n 1 "$@" < /dev/null; }
[[ $control ]] && target=/dev/null || target=/dev/full
ensemble --state runs --members 3 --slots 1 --prepare "[ \$TIDELOCK_MEMBER != 0 ] || ln -s $target stdout" -- echo result
expect 2 "$(cat runs/[12]/done/stdout | wc -l)" "(results of the others)"
