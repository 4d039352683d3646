#!/bin/bash
# Three --self shares reach --timeout 5 s apart, since they were started so. Every rank must have time to save, and each share must exit with 124.
# shellcheck disable=SC2016 source=/dev/null
. "$(dirname "$(realpath "$0")")/../lib/lab.sh"
hosts 3; seq -f 10.9.0.%g 3 > hostfile; (umask 077; head -c 32 /dev/urandom > key)
for i in 1 2 3; do
  ip netns exec host$i "$BIN/mpiexec" --hostfile hostfile --self 10.9.0.$i --key-file key --timeout 10 \
    sh -c 'trap "echo saved >> saves; trap - TERM; sleep 2; kill \$\$" TERM; while :; do sleep 0.1; done' & shares+=($!)
  ((i == 1)) && sleep 5
done
for share in "${shares[@]}"; do wait "$share"; statuses+=($?); done
result shares_time_limit "$([[ "${statuses[*]} $(wc -l < saves)" == "124 124 124 3" ]] && echo 1 || echo 0)" "statuses=${statuses[*]}"
