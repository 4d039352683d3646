#!/usr/bin/env bash
# The twin of launch/background_rank in an ensemble: the model fails in MPI_Init as its script has ended. No member
# may be done without a result. With "control" the script waits.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
. "$HERE/small_model.inc"
ensemble --members 3 --slots 1 -- sh -c "$WORK/model & ${control:+wait}"
expect "$(count_done)" "$(cat runs/*/done/stdout | wc -l)" "(results in done members)"
