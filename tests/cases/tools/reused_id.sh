#!/bin/bash
# `tidelock stop --job ID`, with the id of a scheduler's earlier job, must not end the next one. In the control the next has another argument.
. "$(dirname "$(realpath "$0")")/../lib/lab.sh"
hosts 2; seq -f 10.9.0.%g 2 > hostfile; (umask 077; head -c 32 /dev/urandom > key); build member
run() { for i in 1 2; do { on $i env PBS_JOBID=$1 "$BIN/mpiexec" --hostfile hostfile --self 10.9.0.$i --key-file key ./member $2 4; echo $? > status.$i; } & done; sleep 2; }
run 4711.server 1; id=$(on 1 "$BIN/tidelock" jobs | awk 'NR == 2 { print $1 }'); wait
[ "$2" = control ] && value=2 || value=1
run 4712.server $value; on 1 "$BIN/tidelock" stop --job "$id"; wait
result reused_id $(($(cat status.1) == 0)) id=$id status=$(cat status.1)
