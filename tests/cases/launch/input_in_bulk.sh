#!/usr/bin/env bash
# Rank 0 must get what waits in its piped input at one read, and not a page at a time. What it does not read must stay in the pipe.
. "$(dirname "$0")/../lib/common.sh"
got=$({ head -c 60000 /dev/zero; touch written; } | {
  until [ -e written ]; do sleep 0.05; done
  job -n 1 sh -c 'dd bs=50000 count=1 status=none | wc -c' : -n 1 true
  wc -c
} | xargs)
expect "50000 10000" "$got"
