#!/bin/bash
# PE=N counts cores in Open MPI, never sockets or NUMA nodes. The control leaves PE out.
bin=$(realpath "$1") work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
export TIDELOCK_RUN_DIR=$work/run; ulimit -c 0
result() { echo "RESULT name=$1 ok=$2 ${*:3}"; [ "$2" = 1 ]; exit; }
[ "$2" = control ] && pe= || pe=:PE=$(nproc)
"$bin/mpiexec" -n 1 --map-by socket$pe --bind-to socket true; status=$?
result pe_sockets $((status == 0)) status=$status
