#!/bin/bash
# A rank's script leaves a helper that reads no pipe, and sleeps before it writes. In the control the script waits for it.
bin=$(realpath "$1") work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
export TIDELOCK_RUN_DIR=$work/run; ulimit -c 0
[ "$2" = control ] && last='wait' || last=true
"$bin/mpiexec" -n 1 bash -c "(sleep 5; echo result > out) & $last" < /dev/null; status=$?
[ -s out ] && [ $status = 0 ]; ok=$((!$?))
echo "RESULT name=sleeping_helper ok=$ok status=$status"; [ $ok = 1 ]
