#!/bin/bash
# A rank filter that holds 100 MB until its input ends, as sort or tac does, writes to the job output. In the control the script waits for it.
bin=$(realpath "$1") work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
export TIDELOCK_RUN_DIR=$work/run; ulimit -c 0
result() { echo "RESULT name=$1 ok=$2 ${*:3}"; [ "$2" = 1 ]; exit; }
hold='cat > /dev/null; yes 0123456789012345678901234567890123456789012345678 | head -n 2000000'
[ "$2" = control ] && wrapper='echo x | sh -c "$0"' || wrapper='exec > >(sh -c "$0"); echo x'
SECONDS=0; lines=$("$bin/mpiexec" -n 1 bash -c "$wrapper" "$hold" < /dev/null | wc -l; exit "${PIPESTATUS[0]}"); status=$?
result slow_filter $((status == 0 && lines == 2000000 && SECONDS < 6)) status=$status lines=$lines seconds=$SECONDS
