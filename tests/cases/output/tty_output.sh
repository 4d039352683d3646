#!/bin/bash
# At a terminal, a rank writes progress to /dev/tty. The control writes to its standard error.
bin=$(realpath "$1") work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
export TIDELOCK_RUN_DIR=$work/run; ulimit -c 0
result() { echo "RESULT name=$1 ok=$2 ${*:3}"; [ "$2" = 1 ]; exit; }
[ "$2" = control ] && to='&2' || to=/dev/tty
python3 -c 'import os, pty, sys; sys.exit(os.waitstatus_to_exitcode(pty.spawn(sys.argv[1:])))' \
  "$bin/mpiexec" --timeout 10 -n 1 sh -c "echo progress >$to" < /dev/null; status=$?
result tty_output $((status == 0)) status=$status
