#!/usr/bin/env bash
# A member saves and fails. In a later run it is done with no checkpoint call, and its save must go. With "control", it restores then.
# shellcheck disable=SC2154,SC2016 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
"$BIN/mpicc" "$HERE/members_task.c" -o model || exit 2
run() {
  MODE=$1 setsid -w timeout -k 5 60 "$BIN/tidelock" ensemble --state runs --members 1 -n 1 --retry-failed --check "$2" \
    -- sh -c '[ -z "$MODE" ] || exec "$0" "$MODE"' "$PWD/model" < /dev/null
}
saves() { "$BIN/tidelock" checkpoints runs | grep -c '#0/'; }
run save false
[[ $(saves) == 1 ]] || exit 2
run "${control:+save}" true || exit 2
expect 0 "$(saves)"
