#!/usr/bin/env bash
# A prepare command puts a link to scratch space in place of its folder, and prints a line. With "control" it
# is silent.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
ensemble() { setsid -w timeout -k 5 30 "$BIN/tidelock" ensemble -n 1 "$@" < /dev/null; }
mkdir scratch
ensemble --state runs --members 1 \
  --prepare "own=\$PWD; cd /; rm -r \$own; ln -s $WORK/scratch \$own; ${control:+:} echo ready; sleep 0.5" -- echo result
expect "0 result" "$? $(cat scratch/stdout)"
