#!/usr/bin/env bash
# The check moves the attempt's folder to an archive, and leaves a note in its place. All members must be done.
# With "control" it leaves no note.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
mkdir tape
[[ $control ]] && note=true || note='mkdir "$PWD" && echo "moved to tape" > "$PWD/README"'
setsid -w timeout -k 5 30 "$BIN/tidelock" ensemble --state runs --members 6 -n 1 --machines 3 --slots 1 \
  --check "mv \"\$PWD\" $WORK/tape/\$TIDELOCK_MEMBER.\$TIDELOCK_ATTEMPT && $note" -- echo result < /dev/null
expect 0 $? "(the status)"
