#!/bin/bash
# `pkill -f ./model` picks mpiexec, its agent and the ranks, which were started through `env`. Each rank must get one SIGTERM.
# The control has no `env`. Both run in the lab's own PID namespace.
here=$(dirname "$(realpath "$0")")
. "$here/../lib/lab.sh"
"$BIN/mpicc" "$here/term_counter.c" -o model || exit 2
[ "$2" = control ] && wrapper= || wrapper='env OMP_NUM_THREADS=1'
"$BIN/mpiexec" -n 2 $wrapper ./model & job=$!
await_file running || exit 2
for _ in $(seq 20); do pgrep -f 'sh [.]/model' > /dev/null && break; sleep 0.1; done  # the agent has heard of MPI_Init
pkill -f '[.]/model'; wait $job
result term_twice_behind_env $(($(grep -cx 1 terms) == 2)) terms=$(paste -sd, terms)
