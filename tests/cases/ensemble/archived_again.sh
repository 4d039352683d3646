#!/usr/bin/env bash
# A check moves its attempt to an archive. The next command must not run those done members again. With
# "control" it copies.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
ensemble() { setsid -w timeout -k 5 30 "$BIN/tidelock" ensemble -n 1 "$@" < /dev/null; }
mkdir archive
[[ $control ]] && store='cp -r' || store='mv'
for _ in 1 2; do
  ensemble --state runs --members 2 --slots 2 --check "$store \$PWD $WORK/archive/\$TIDELOCK_MEMBER" \
    -- sh -c "echo start >> $WORK/starts" || exit 2
done
expect 2 "$(wc -l < starts)" "(starts of 2 members)"
