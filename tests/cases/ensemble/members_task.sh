#!/usr/bin/env bash
# Member a saves a task and fails. Member b takes the task, and must restore that save. With "control", a itself is tried again.
# shellcheck disable=SC2154,SC2016 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
"$BIN/mpicc" "$HERE/members_task.c" -o model || exit 2
run() {
  echo "$1" > list
  MODE=$2 setsid -w timeout -k 5 60 "$BIN/tidelock" ensemble --state runs --members-from list -n 1 --retry-failed --check "$3" \
    -- sh -c 'exec "$0" "$MODE"' "$PWD/model" < /dev/null
}
run a save false
next=b; [[ $control ]] && next=a
run $next finish true || exit 2
expect 7 "$(cat runs/$next/done/stdout)"
