#!/usr/bin/env bash
# A plain user's check passes, prints a line, and write-protects the results. With "control" it prints nothing.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
chmod 777 .
setsid -w timeout -k 5 40 setpriv --reuid=65534 --regid=65534 --clear-groups "$BIN/tidelock" ensemble --state runs --members 1 -n 1 \
  --check "grep ${control:+-q} end stdout && chmod a-w *" -- echo end < /dev/null
status=$?
[[ $control ]] && said="" || said=end
expect "0 $said -r--" "$status $(cat runs/0/done/stderr) $(stat -c %A runs/0/done/stderr | cut -c1-4)"
