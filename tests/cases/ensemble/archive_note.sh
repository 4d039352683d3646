#!/usr/bin/env bash
# A done member is moved away, and a note is left in its place. It must not run again. With "control" there is
# no note.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
ensemble() { setsid -w timeout -k 5 30 "$BIN/tidelock" ensemble -n 1 "$@" < /dev/null; }
run() { ensemble --state runs --members 1 -- sh -c "echo start >> $WORK/starts" || exit 2; }
run
mv runs/0 archive && mkdir runs/0
[[ $control ]] || echo "moved to tape" > runs/0/README
run
expect 1 "$(wc -l < starts)" "(starts)"
