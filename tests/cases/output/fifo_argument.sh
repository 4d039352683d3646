#!/bin/bash
# A rank leaves an idle helper whose argument is a named pipe that it writes to. The job succeeds, and must end soon with status 0.
# In the control the helper finds the pipe's name in its environment.
here=$(dirname "$(realpath "$0")")
. "$here/../lib/lab.sh"
printf '#!/bin/sh\nexec 3<> ${1:-$PIPE}\nwhile sleep 60; do date >&3; done\n' > helper; chmod +x helper; mkfifo pipe
[ "$2" = control ] && script='PIPE=pipe ./helper &' || script='./helper pipe &'
SECONDS=0; "$BIN/mpiexec" --linger 0 -n 1 bash -c "$script sleep 0.2"; status=$?
result fifo_argument $((status == 0 && SECONDS < 10)) status=$status seconds=$SECONDS
