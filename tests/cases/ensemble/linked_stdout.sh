#!/usr/bin/env bash
# Members link in the files of a finished spin-up. Its stdout must not be lost. With "control" they copy them.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
ensemble() { setsid -w timeout -k 5 30 "$BIN/tidelock" ensemble -n 1 "$@" < /dev/null; }
ensemble --state spinup --members 1 -- sh -c 'echo state > restart; echo "spin-up result"' || exit 2
[[ $control ]] && bring='cp' || bring='ln -s'
ensemble --state runs --members 2 --slots 1 --prepare "$bring $WORK/spinup/0/done/* ." \
  -- sh -c 'echo "result $TIDELOCK_MEMBER"'
expect "1 1" "$(grep -c spin-up spinup/0/done/stdout) $(grep -c 'result 0' runs/0/done/stdout)" \
  "(results left of the spin-up, and of member 0)"
