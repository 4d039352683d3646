#!/usr/bin/env bash
# A plain user's check write-protects its member's whole folder. The other members must still be done. With "control" it protects only its attempt.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
chmod 777 .
[[ $control ]] && folder=. || folder=..
setsid -w timeout -k 5 60 setpriv --reuid=65534 --regid=65534 --clear-groups "$BIN/tidelock" ensemble --state runs --members 4 -n 1 --slots 1 \
  --expel-after 5 --check "[ \$TIDELOCK_MEMBER != 0 ] || chmod -R a-w $folder" -- true < /dev/null
expect 3 "$(find runs/[123] -name 'done' | wc -l)" "(other members that are done)"
