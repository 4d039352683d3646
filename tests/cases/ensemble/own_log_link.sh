#!/usr/bin/env bash
# The prepare command links stdout and stderr to the member's folder of logs, and the first attempt is killed.
# The log must hold the output of the attempt that finished. With "control" the logs have other names than the links.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
mkdir logs; log=$WORK/logs/${control:+model.}
setsid -w timeout -k 5 30 "$BIN/tidelock" ensemble --state runs --members 1 -n 1 \
  --prepare "ln -s ${log}stdout stdout; ln -s ${log}stderr stderr" \
  -- sh -c 'echo "attempt $TIDELOCK_ATTEMPT"; [ "$TIDELOCK_ATTEMPT" != 1 ] || kill -9 $$' < /dev/null
expect "0 attempt 2" "$? $(< "${log}stdout")" "(the status, and the log)"
