#!/usr/bin/env bash
# The scripts are in a folder with a space, which is escaped as a shell completes it. The first word of --prepare must be found,
# and a negated check must not pass because its script was not. With "control" the whole path is in quotes.
# shellcheck disable=SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
ensemble() { setsid -w timeout -k 5 30 "$BIN/tidelock" ensemble --members 1 -n 1 "$@" -- echo NaN < /dev/null; }
mkdir 'my tools'
printf '#!/bin/sh\ntouch input\n' > 'my tools/prepare.sh'
printf '#!/bin/sh\ngrep -q NaN stdout\n' > 'my tools/blew_up.sh'
chmod +x 'my tools'/*
path() { if [[ $control ]]; then echo "'./my tools/$1'"; else echo "./my\\ tools/$1"; fi; }
ensemble --state first --prepare "$(path prepare.sh)"; prepared=$?
ensemble --state second --check "! $(path blew_up.sh)"
expect "0 1" "$prepared $?" "(the statuses with a right prepare command, and with a member that blew up)"
