#!/usr/bin/env bash
# Only hosts that joined are left. "tidelock stop" on the host of the command must end the run.
# With "control" one of its own hosts is left too.
# shellcheck disable=SC2154 source=/dev/null
. "$(dirname "$(realpath "$0")")/joined.inc"
drain 2 3; [[ $2 == control ]] || drain 3 4
sleep 1
said=$(on 1 "$BIN/tidelock" stop 2>&1); status=$?
result joined_stop $((status == 0)) "$said"
