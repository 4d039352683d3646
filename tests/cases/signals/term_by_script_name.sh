#!/bin/bash
# `pkill -f run.sh` picks mpiexec and its agent but no rank, since the script has replaced itself with its program. Each rank must still save.
# The control is `pkill -f mpiexec`. Both run in the lab's own PID namespace.
here=$(dirname "$(realpath "$0")")
. "$here/../lib/lab.sh"
"$BIN/mpicc" "$here/saver.c" -o model || exit 2
printf '#!/bin/sh\nexec ./model\n' > run.sh; chmod +x run.sh; : > saved
[ "$2" = control ] && name='mpiexe[c]' || name='[.]/run.sh'
"$BIN/mpiexec" -n 2 ./run.sh & job=$!
await_file running || exit 2
pkill -f "$name"; wait $job
saved=$(wc -l < saved); result term_by_script_name $((saved == 2)) saved=$saved
