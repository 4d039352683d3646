#!/usr/bin/env bash
# dash does not look for its script by PATH. A negated check must not pass for want of it. With "control" it is named ./blew_up.sh.
# shellcheck disable=SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
echo 'grep -q NaN stdout' > blew_up.sh
setsid -w timeout -k 5 30 "$BIN/tidelock" ensemble --state runs --members 1 -n 1 --check "! sh ${control:+./}blew_up.sh" -- echo NaN < /dev/null
expect 1 $?
