#!/usr/bin/env bash
# A done member is moved away, and empty files are cleared out. It must not run again. With "control" they stay.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
ensemble() { setsid -w timeout -k 5 30 "$BIN/tidelock" ensemble -n 1 "$@" < /dev/null; }
run() { ensemble --state runs --members 1 -- sh -c "echo start >> $WORK/starts" || exit 2; }
run
mv runs/0 archive
[[ $control ]] || find runs -type f -empty -delete
run
expect 1 "$(wc -l < starts)" "(starts)"
