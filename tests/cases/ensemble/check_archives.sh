#!/usr/bin/env bash
# No fault. The check passes and moves the folder to an archive. All members must be done, and each run once. With
# "control" it copies.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
. "$HERE/small_model.inc"
mkdir archive
move='mv'
[[ -z ${control:-} ]] || move='cp -r'
ensemble --members 3 --slots 1 \
  --check "grep -q 'normal end' stdout && $move \$PWD $WORK/archive/\$TIDELOCK_MEMBER.\$TIDELOCK_ATTEMPT" -- ./model
expect "0 3" "$? $(find archive -name stdout | wc -l)" "(status, archived attempts)"
