# shellcheck shell=bash
# Sourced by the cases of stop --member and resume, after common.sh.
"$BIN/mpicc" -O1 -w "$HERE/waiter.c" -o waiter || exit 2
tl() { timeout 60 "$BIN/tidelock" "$@"; }
# Starts an ensemble in the background, as process $run.
ensemble() { setsid "$BIN/tidelock" ensemble --timeout 100 --state runs "$@" > out 2>&1 < /dev/null & run=$!; }
await() { for _ in $(seq 600); do eval "$1" && return; sleep 0.05; done; cat out; echo "never: $1"; kill -INT $run; exit 2; }
