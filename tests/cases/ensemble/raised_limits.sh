#!/usr/bin/env bash
# A member's script raises ulimit -x, as job scripts often do, and leaves a step in the background. The member must be done, and whole.
. "$(dirname "$0")/../lib/common.sh"
chmod 777 .
setsid -w timeout -k 5 40 setpriv --reuid=65534 --regid=65534 --clear-groups "$BIN/tidelock" ensemble --state runs --members 1 -n 1 \
  -- bash -ec "ulimit -x $(ulimit -Hx); (sleep 1; echo whole > result) > /dev/null 2>&1 &" < /dev/null
expect "0 whole" "$? $(cat runs/0/done/result)"
