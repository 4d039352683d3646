#!/usr/bin/env bash
# A negated check's wrapper cannot find its script, and says nothing. The member must not pass for want of it. With
# "control" the script's path is absolute.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
printf '%s\n' '#!/bin/sh' 'grep -q NaN stdout' > blew_up.sh
printf '%s\n' '#!/bin/sh' '"$@" 2> /dev/null' > quietly
chmod +x blew_up.sh quietly
setsid -w timeout -k 5 30 "$BIN/tidelock" ensemble --state runs --members 1 -n 1 \
  --check "! $WORK/quietly ${control:+$WORK/}./blew_up.sh" -- echo NaN < /dev/null
expect 1 $?
