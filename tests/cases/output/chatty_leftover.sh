#!/bin/bash
# A job fails, and leaves a process that prints faster than the job's reader reads. It must be killed after 2 s. In the control the reader is fast.
here=$(dirname "$(realpath "$0")")
. "$here/../lib/lab.sh"
[ "$2" = control ] && pause=0 || pause=0.1
"$BIN/mpiexec" -n 1 bash -c 'yes 0123456789012345678901234567890123456789 & echo $! > pid; sleep 0.5; exit 3' |
  python3 -c "
import sys, time
while sys.stdin.buffer.read(20000): time.sleep($pause)" &
await_file pid || exit 2; sleep 6
kill -0 "$(cat pid)"; result chatty_leftover $(($? != 0))
