#!/usr/bin/env bash
# No fault. A rank now leads a process group, so setsid forks and exits with 0. The model fails in MPI_Init, and
# yet the member is done (EN1, EN4). With "control" setsid waits.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
. "$HERE/small_model.inc"
ensemble --members 3 --slots 1 -- setsid ${control:+-w} "$WORK/model"
expect "3 3" "$(count_done) $(cat runs/*/done/stdout | wc -l)" "(done members, results)"
