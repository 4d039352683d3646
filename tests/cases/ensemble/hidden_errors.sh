#!/usr/bin/env bash
# A check must not pass for want of its program when >& hides the error. "control" uses 2>&1.
# shellcheck disable=SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
printf '#!/bin/sh\nexit 0\n' > blew_up; chmod +x blew_up
to='>& log'; [[ $control ]] && to='> log 2>&1'
setsid -w timeout -k 5 30 "$BIN/tidelock" ensemble --state runs --members 1 -n 1 --check "! bash -c './blew_up $to'" -- true < /dev/null > out 2>&1
expect 1 $?
