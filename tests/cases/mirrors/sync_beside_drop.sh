#!/usr/bin/env bash
# With no fault, the sync of a mirrored window that another rank drops meanwhile gives MPIX_ERR_PROC_FAILED, which by default ends the job.
# The control drops it between the calls. usage: sync_beside_drop.sh BIN [control]
. "$(dirname "$(realpath "$0")")/../lib/common.sh"
"$BIN/mpicc" -O1 "$HERE/beside_drop.c" -o program || exit 2
job -n 2 --machines 3 --spare-machines 1 --checkpoint-dir folder ./program sync "${KIND:-window}" ${control:+control} > out 2> err
status=$?
expect "0 wrong=0" "$status $(cut -d' ' -f1 out)" "$(cat out)"
