#!/usr/bin/env bash
# The disk fills while a member's script packs its output, and gzip removes what it had written. The member must not fail for that.
# With "control" the half-written archive stays.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
mkdir disk
[[ $control ]] && pack='gzip < history > history.gz' || pack='gzip history'
setsid -w timeout -k 5 60 unshare -m sh -c 'mount -t tmpfs -o size=12m none disk || exit 2
  "$0" ensemble --state disk/runs --members 1 -n 1 --expel-after 5 -- sh -c "echo start >&2; head -c 7000000 /dev/urandom > history && $1"' \
  "$BIN/tidelock" "$pack" < /dev/null
expect 75 $?
