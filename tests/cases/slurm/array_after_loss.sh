#!/usr/bin/env bash
# The last task of an array loses a node that an earlier task had. Its next mpiexec must use the others.
# component: a heterogeneous allocation loses a component's only node. control: the job is in no array.
HERE=$(dirname "$(realpath "$0")"); . "$HERE/../lib/lab.sh"; . "$HERE/../lib/slurm_site.sh"
slurm 3
cat > job.sh <<END
#!/bin/sh
[ "\$SLURM_ARRAY_TASK_ID" != 0 ] || exit 0
scontrol update nodename=node4 state=down reason=rebooted
timeout 25 $BIN/mpiexec echo up > out 2>&1
touch over
END
case $2 in
  control) at 1 sbatch -Q --no-kill -N 3 job.sh ;;
  component) at 1 salloc --no-kill -N 2 -w 'node[2-3]' : --no-kill -N 1 -w node4 sh job.sh ;;
  *) at 1 sbatch -Q --no-kill -N 3 --array=0-1%1 job.sh ;;
esac
await_file over || exit 2
result array_after_loss $(($(grep -cx up out) == 2)) "$(xargs < out)"
