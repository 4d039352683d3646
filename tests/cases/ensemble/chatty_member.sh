#!/usr/bin/env bash
# No fault. Member 0 blows up, and prints more than ulimit -f allows. That must touch no other member (EN2, EN9).
# With "control" it prints less.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
. "$HERE/small_model.inc"
ulimit -f 100000
bytes=110000000
[[ -z ${control:-} ]] || bytes=1000
for _ in 1 2; do
  ensemble --members 4 --slots 1 -- \
    sh -c "[ \$TIDELOCK_MEMBER = 0 ] || exec $WORK/model; yes NaN NaN NaN NaN | head -c $bytes; exit 1"
  status=$?
  rm -f runs/0/*/stdout
done
expect "1 3" "$status $(count_done)" "(status, done members after two commands)"
