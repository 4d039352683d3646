#!/usr/bin/env bash
# A rank's output goes through tee to a private log. A scheduler's SIGTERM kills tee, and Tidelock puts the rest into a file of its own
# choice. No other user may read that, as with tidelock-JOB.HOST.out. The control has the umask 077.
. "$(dirname "$0")/../lib/common.sh"
"$BIN/mpicc" -O1 "$HERE/chatty.c" -o chatty || exit 2
mkdir -m 700 private; umask "$([[ $control ]] && echo 077 || echo 022)"
descendants() { local child; for child in $(cat /proc/"$1"/task/*/children 2> /dev/null); do echo "$child"; descendants "$child"; done; }
setsid "$BIN/mpiexec" -n 1 --timeout 60 --checkpoint-dir private/saved bash -c './chatty 2>&1 | tee private/log' > /dev/null 2> private/said & job=$!
for _ in $(seq 200); do grep -qs 'private 40' private/log && break; sleep 0.1; done
# shellcheck disable=SC2046
kill -TERM $job $(descendants $job); wait $job
expect 600 "$(stat -c %a tidelock-rank*)" "$(cat tidelock-* 2> /dev/null | wc -l) lines"
