#!/usr/bin/env bash
# `tidelock add` takes "a whole line of a hostfile". Four of these give one slot, and the last, a row of /etc/hosts, gives no count.
. "$(dirname "$0")/../lib/common.sh"; . "$HERE/operator.sh"
build model
start "${by_login[@]}" --host 127.0.0.2:3,127.0.0.3:3 ./model 0 1000 100 1
await_line ^step
lines=("127.0.0.4 1" "127.0.0.5:1 domain=rack2" "127.0.0.6 cpu=1" "127.0.0.7 slots = 1" "127.0.0.8 ebb8.example ebb8")
got=$(for line in "${lines[@]}" "ebb1,ebb2"; do timeout 60 "$BIN/tidelock" add "$line" 2>&1; done | grep -o 'with [0-9]\+\|takes one host' | xargs)
"$BIN/tidelock" stop; wait
expect "with 1 with 1 with 1 with 1 with 3 takes one host" "$got"
