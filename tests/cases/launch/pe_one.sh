#!/bin/bash
# One rank to a core, as PE=1 asks. The control asks the same with --bind-to core.
bin=$(realpath "$1") work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
export TIDELOCK_RUN_DIR=$work/run; ulimit -c 0
result() { echo "RESULT name=$1 ok=$2 ${*:3}"; [ "$2" = 1 ]; exit; }
[ "$(nproc)" -ge 2 ] || exit 2
[ "$2" = control ] && bind='--bind-to core'
cores=$("$bin/mpiexec" -n 1 --map-by slot:PE=1 $bind grep Cpus_allowed_list /proc/self/status < /dev/null | cut -f2)
wanted=$("$bin/mpiexec" -n 1 --bind-to core grep Cpus_allowed_list /proc/self/status < /dev/null | cut -f2)
[ "$cores" = "$wanted" ]; result pe_one $((! $?)) cores=$cores wanted=$wanted
