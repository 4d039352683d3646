#!/usr/bin/env bash
# No fault. Members of one second keep the slots about 96% busy (EN18). This asks for 88%. With "control" they take 10 s.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
each=1
[[ -z ${control:-} ]] || each=10
start=$(date +%s%N)
setsid -w timeout -k 5 60 "$BIN/tidelock" ensemble --state runs --members $((40 / each)) -n 1 --slots 4 -- sleep $each || exit 2
busy=$((1000000000000 / ($(date +%s%N) - start)))
result $((busy >= 88)) "busy=$busy%"
