#!/bin/bash
# Every process gets SIGTERM, which ends the ranks' wrapper scripts. The ranks save and finalize, and must not be reported as killed.
# The control's script uses exec.
. "$(dirname "$0")/../lib/common.sh"
"$BIN/mpicc" "$HERE/saver.c" -o model || exit 2
family() { echo "$1"; for child in $(pgrep -P "$1"); do family "$child"; done; }
"$BIN/mpiexec" --timeout 40 -n 2 sh -c "${control:+exec} ./model; true" < /dev/null 2> log & job=$!
until [[ -e running ]]; do kill -0 $job || exit 2; sleep 0.05; done
family $job | xargs kill -TERM; wait $job; cat log
expect "2 0" "$(wc -l < saved) $(grep -c 'killed by' log)"
