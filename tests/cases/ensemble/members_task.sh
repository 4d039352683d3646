#!/usr/bin/env bash
# Member a saves a task and fails. Member b takes the task, and must restore that save, but no other of a's.
# With "dropped", b drops the queue instead, and a's retry must not restore the old queue's task.
# shellcheck disable=SC2154,SC2016 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
"$BIN/mpicc" "$HERE/members_task.c" -o model || exit 2
run() {
  echo "$1" > list
  MODE=$2 setsid -w timeout -k 5 60 "$BIN/tidelock" ensemble --state runs --members-from list -n 2 --slots 2 --retry-failed --check "$3" \
    -- sh -c 'exec "$0" "$MODE"' "$PWD/model" < /dev/null
}
run a save false
if [[ ${options[0]-} == dropped ]]; then
  run b drop true && run a finish true || exit 2
  expect "-1 7" "$(cat runs/a/done/stdout)"
else
  run b finish true || exit 2
  expect "7 -1 #a/restart/0" "$(cat runs/b/done/stdout) $("$BIN/tidelock" checkpoints runs | grep -o '[#a-z/]*/0' | paste -s)"
fi
