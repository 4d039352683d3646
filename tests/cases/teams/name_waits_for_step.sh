#!/usr/bin/env bash
# "The name passes on when that team ends with 0." Team 0 has, but has left a background step of 8 s. The control leaves none.
. "$(dirname "$0")/../lib/common.sh"
"$BIN/mpicc" -O1 "$HERE/heir.c" -o heir || exit 2
printf '#!/bin/sh\n./heir || exit\ntouch ended.0\nsleep %s &\n' $((control ? 0 : 8)) > wrap; chmod +x wrap
job --team-size 1 --machines 2 -n 1 ./wrap : -n 1 ./heir > out 2> err; status=$?
[[ $SHOW ]] && cat err out
expect "0 2" "$status $(grep -c saved out)" "$(head -n 1 err)"
