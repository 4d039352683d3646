#!/usr/bin/env bash
# The kernel keeps no lists of children. A rank's script leaves a step running, and the member must be done only with its result.
# With "control" the kernel is this host's.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
cc -shared -fPIC "$HERE/old_kernel.c" -o old.so || exit 2
[[ $control ]] || export LD_PRELOAD=$WORK/old.so
setsid -w timeout -k 5 60 "$BIN/tidelock" ensemble --state runs --members 1 -n 1 \
  -- sh -c '(sleep 2; echo whole > result) > log 2>&1 &' < /dev/null
expect "0 whole" "$? $(cat runs/0/done/result)"
