#!/bin/bash
# A filter is given a named pipe as its argument, has a child read it to the end, waits 2 s as for a server, and writes the result.
# In the control the filter has the pipe as its input.
here=$(dirname "$(realpath "$0")")
. "$here/../lib/lab.sh"
printf '#!/bin/sh\ngzip < $1 > part\nsleep 2\nmv part result\n' > filter; chmod +x filter
[ "$2" = control ] && script='echo last > >(./filter /dev/stdin)' || script='mkfifo pipe; ./filter pipe & echo last > pipe'
"$BIN/mpiexec" -n 1 bash -c "$script"; status=$?
[ -s result ] && [ $status = 0 ]; result fifo_filter $((!$?)) status=$status
