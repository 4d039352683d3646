#!/usr/bin/env bash
# A member takes one task of five, and ends. The run must fail, as the control does, which is a job.
. "$(dirname "$0")/../lib/common.sh"
"$BIN/mpicc" "$HERE/../mirrors/lone_unfinished.c" -o model || exit 2
if [[ $control ]]; then job -n 1 ./model
else setsid -w timeout -k 5 40 "$BIN/tidelock" ensemble --state runs --members 1 -n 1 "$WORK/model"; fi > out 2>&1 < /dev/null
expect "status 1" "status $?" "$(tail -n 1 out)"
