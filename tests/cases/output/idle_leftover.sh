#!/usr/bin/env bash
# A rank leaves a process that only sleeps. With the default options, the job must end soon with 0. The control gives --linger 0.
. "$(dirname "$0")/../lib/common.sh"
job ${control:+--linger 0} -n 1 sh -c 'sleep 12 &' < /dev/null
result $(($? == 0 && SECONDS < 10)) seconds=$SECONDS
