#!/usr/bin/env bash
# Several commands share one pipe, as in a `while read` loop. Each mpiexec must take only what its rank 0 reads.
. "$(dirname "$0")/../lib/common.sh"
got=$(seq 200000 | {
  job -n 2 true
  job -n 1 sh -c 'read -r line; echo "$line"' : -n 1 true
  read -r line; echo "$line"
  job -n 1 cksum : -n 1 true
} | xargs)
expect "1 2 $(seq 3 200000 | cksum)" "$got"
