#!/usr/bin/env bash
# A prepare command links stdout to a log of its member. After a restart, the log must be that of the attempt
# that is done. With "control" there is no restart.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
ensemble() { setsid -w timeout -k 5 30 "$BIN/tidelock" ensemble -n 1 "$@" < /dev/null; }
ensemble --state runs --members 1 --prepare "ln -s $WORK/log.\$TIDELOCK_MEMBER stdout" -- \
  sh -c 'echo half; [ "$TIDELOCK_ATTEMPT$0" != 1 ] || kill -9 $$; echo whole' "$control" || exit 2
expect whole "$(tail -n 1 log.0)"
