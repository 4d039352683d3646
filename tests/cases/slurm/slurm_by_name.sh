#!/bin/bash
# SIGTERM, by id, to what `pkill -f mpiexec` picks on the login host, which includes mpiexec's srun. The control signals mpiexec alone.
# Needs root, Slurm and munge.
here=$(dirname "$(realpath "$0")")
. "$here/../lib/lab.sh"; . "$here/../lib/slurm_site.sh"
slurm 2; "$BIN/mpicc" "$here/../signals/saver.c" -o model || exit 2
printf '#!/bin/sh\nexec %s ./model\n' "$BIN/mpiexec" > job; chmod +x job; : > saved
at 1 setsid -w timeout -k 2 40 salloc --no-kill -N2 ./job > out 2>&1 & job=$!
await_file running || exit 2; sleep 0.5
[ "$2" = control ] && how=-x || how=-f
kill -TERM $(pgrep $how mpiexec | grep -xFf <(ip netns pids host1)); wait $job; cat out
saved=$(wc -l < saved); result slurm_by_name $((saved == 2)) saved=$saved
