#!/bin/bash
# scancel, like the time limit, sends SIGTERM to every process. Ranks that catch it must get to save, also under a script that does not exec.
# The control's script uses exec. Needs root, Slurm and munge.
here=$(dirname "$(realpath "$0")")
. "$here/../lib/lab.sh"; . "$here/../lib/slurm_site.sh"
slurm 2; "$BIN/mpicc" "$here/saver.c" -o model || exit 2
[ "$2" = control ] && how=exec
printf '#!/bin/sh\nexport OMP_NUM_THREADS=1\n%s ./model\n' "$how" > wrapper; chmod +x wrapper
printf '#!/bin/sh\n%s ./wrapper\n' "$BIN/mpiexec" > job; : > saved
at 1 sbatch -Q --no-kill -N2 -o $W/out job; await_file running || exit 2; sleep 0.5
at 1 scancel 1; sleep 8; cat out
saved=$(wc -l < saved); result wrapped_save $((saved == 2)) saved=$saved
