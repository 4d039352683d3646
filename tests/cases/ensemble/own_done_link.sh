#!/usr/bin/env bash
# A member with a save on disk makes its link "done" itself. The run must end, and drop the save.
# shellcheck disable=SC2154,SC2016 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
"$BIN/mpicc" "$HERE/members_task.c" -o model || exit 2
setsid -w timeout -k 5 60 "$BIN/tidelock" ensemble --state runs --members 1 -n 1 \
  -- sh -c '"$0" save && ln -s 1 "$1"' "$PWD/model" "$PWD/runs/0/done" < /dev/null
expect "0 0" "$? $("$BIN/tidelock" checkpoints runs | grep -c '#0/')"
