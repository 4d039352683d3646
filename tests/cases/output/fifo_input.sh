#!/bin/bash
# The job's input is a named pipe, and an idle helper of rank 0 inherits it. In the control the input is an unnamed pipe.
here=$(dirname "$(realpath "$0")")
. "$here/../lib/lab.sh"
job() { "$BIN/mpiexec" --linger 0 -n 1 bash -c 'sleep 100 <&0 &'; }
if [ "$2" = control ]; then echo data | job; else mkfifo input; echo data > input & job < input; fi; status=$?
result fifo_input $((status == 0 && SECONDS < 15)) status=$status seconds=$SECONDS
