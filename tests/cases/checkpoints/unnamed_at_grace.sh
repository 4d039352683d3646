#!/usr/bin/env bash
# The checkpoint folder is removed, and a job with a queue gets SIGTERM. It must name the queue that is not on disk. The control keeps the folder.
# shellcheck disable=SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
"$BIN/mpicc" "$HERE/unnamed_at_grace.c" -o program || exit 2
timeout --foreground -k 5 60 "$BIN/mpiexec" -n 2 --grace "$((control ? 25 : 4))" --checkpoint-dir saves ./program 2> said &
launcher=$!
until [[ -e begun ]]; do kill -0 "$launcher" && sleep 0.05 || exit 2; done
[[ $control ]] || rm -r saves
kill "$launcher"
wait "$launcher"
status=$?
"$BIN/tidelock" checkpoints saves >> said 2>&1
expect "75 named" "$status $(grep -q '"storms"' said && echo named)" "$(tr '\n' ' ' < said)"
