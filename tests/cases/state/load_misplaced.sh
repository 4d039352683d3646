#!/usr/bin/env bash
# Four teams of an 80 MiB and a 40 MiB rank restore from a folder. Each machine has room for its own team's copies, so
# the restore must succeed. The control has two ranks of 60 MiB.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"
"$BIN/mpicc" -O2 -w "$HERE/unequal_ranks.c" -o model || exit 2
a=80 b=40; [[ $control ]] && a=60 b=60
run() { job -n 8 --machines 4 --team-size 2 --checkpoint-dir folder ./model $a 1 "$1" $b > out 2>&1; }
run 1 || exit 2
failed=0
for _ in 1 2 3; do (ulimit -d 245000; run 0) || { failed=$((failed + 1)); said=$(grep -m 1 MPI_ERR out); }; done
expect 0 $failed "$said"
