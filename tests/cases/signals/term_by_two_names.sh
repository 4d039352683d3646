#!/bin/bash
# SIGTERM to the processes that `killall mpiexec model` would pick, by id. Each rank must get one. The control signals mpiexec alone.
. "$(dirname "$0")/../lib/common.sh"; . "$HERE/pending.inc"
"$BIN/mpicc" -DLISTEN_MS=20000 "$HERE/term_counter.c" -o model || exit 2
"$BIN/mpiexec" --timeout 40 -n 2 sh -c 'echo $$ >> ranks; exec ./model' < /dev/null & job=$!
until [[ -e running ]]; do kill -0 $job || exit 2; sleep 0.05; done
[[ $control ]] || xargs kill -TERM < ranks
while read -r rank; do await_sigterm_taken "$rank"; done < ranks  # or the kernel would merge the two
kill -TERM $job; wait $job
expect 1,1 "$(paste -sd, terms)"
