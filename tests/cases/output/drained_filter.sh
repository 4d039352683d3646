#!/bin/bash
# A filter on the rank's output closes or replaces its input once it has read all of it, and only then writes.
# Default: shuf. steps: spool, then sort the spool. control: the same filter, with a shell around it that keeps the pipe open.
bin=$(realpath "$1") work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
export TIDELOCK_RUN_DIR=$work/run; ulimit -c 0
filter='shuf > out'
[[ " ${*:2} " = *" steps "* ]] && filter='cat > spool; sort -n < spool > out'
[[ " ${*:2} " = *" control "* ]] && filter="$filter; true"
"$bin/mpiexec" -n 1 bash -c "exec > >($filter); seq 3000000" < /dev/null; status=$?
lines=$(wc -l < out); ok=$((lines == 3000000 || status != 0))
echo "RESULT name=drained_filter ok=$ok status=$status lines=$lines"; [ $ok = 1 ]
