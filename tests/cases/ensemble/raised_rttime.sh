#!/usr/bin/env bash
# A member's script sets ulimit -R to what it was outside. With "control" it sets ulimit -t.
# shellcheck disable=SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
chmod 777 .
limit=-R
[[ $(ulimit -HR) == unlimited ]] || limit=-x # that one bears the mark then
[[ -z $control ]] || limit=-t
setsid -w timeout -k 5 40 setpriv --reuid=65534 --regid=65534 --clear-groups "$BIN/tidelock" ensemble --state runs --members 1 -n 1 \
  -- bash -ec "ulimit $limit $(ulimit -H $limit)" < /dev/null
expect 0 $?
