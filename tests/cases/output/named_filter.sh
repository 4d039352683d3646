#!/bin/bash
# A rank script sends its output through a named pipe to a filter that opens it by name. In the control the filter has it as its input.
bin=$(realpath "$1") work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
export TIDELOCK_RUN_DIR=$work/run; ulimit -c 0
result() { echo "RESULT name=$1 ok=$2 ${*:3}"; [ "$2" = 1 ]; exit; }
[ "$2" = control ] && from='< pipe' || from=pipe
"$bin/mpiexec" -n 1 bash -c "mkfifo pipe; sort -n $from > sorted & seq 2000000 > pipe" < /dev/null; status=$?
lines=$(wc -l < sorted)
result named_filter $((lines == 2000000 || status != 0)) status=$status lines=$lines
