#!/usr/bin/env bash
# A later job syncs a window that an earlier job wrote, before it has opened it. With "control" the name is a checkpoint's.
. "$(dirname "$0")/../lib/common.sh"
. "$HERE/operator.sh"
build counter; build calls
if [[ $control ]]; then job -n 1 --checkpoint-dir ck ./calls save:tickets:1; else job -n 1 --checkpoint-dir ck ./counter add; fi
expect "sync:tickets succeeded" "$(job -n 1 --checkpoint-dir ck ./calls sync:tickets)"
