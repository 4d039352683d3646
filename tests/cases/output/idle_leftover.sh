#!/usr/bin/env bash
# A rank leaves a process that only sleeps. With the default options, the job must end soon with 0. The control gives --linger 0.
. "$(dirname "$0")/../lib/common.sh"
LIMIT=10 job ${control:+--linger 0} -n 1 sh -c 'sleep 600 &' < /dev/null
expect 0 $?
