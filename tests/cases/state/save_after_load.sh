#!/usr/bin/env bash
# A job saves to its folder within a memory limit. The same command must then restore and save again.
# The control empties the folder before each run.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"
"$BIN/mpicc" -O2 -w "$HERE/unequal_ranks.c" -o model || exit 2
run() { (ulimit -d "${KB:-260000}"; job -n 8 --machines 8 --spare-machines 4 --team-size 2 --checkpoint-dir folder ./model "${A:-80}" 1 1 "${B:-40}") > out 2>&1; }
run || { echo "the first job failed"; exit 2; }
failed=0
for _ in 1 2 3; do [[ $control ]] && rm -rf folder; run || { failed=$((failed + 1)); said=$(grep -m 1 MPI_ERR out); }; done
expect 0 $failed "$said"
