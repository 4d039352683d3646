#!/usr/bin/env bash
# This Slurm knows a step's processes by their parents. Tidelock's own must be among them when srun starts the ranks.
#   cancel: a respawned rank must get SIGTERM as the others do.
#   suspend: the job is suspended for longer than a lease, while a rank holds a lock that another awaits. No call may fail.
HERE=$(dirname "$(realpath "$0")"); . "$HERE/../lib/lab.sh"; . "$HERE/../lib/slurm_site.sh"
slurm 2; "$BIN/mpicc" "$HERE/srun_in_step.c" -o model || exit 2
at 1 sbatch -Q --no-kill -N2 -n4 -o log --wrap "srun --mpi=pmi2 --no-kill --kill-on-bad-exit=0 --wait=0 ./model $2"
await_file up || exit 2
if [[ $2 == cancel ]]; then
  at 1 scancel --signal=TERM 1.0
else
  at 1 scontrol suspend 1; sleep 8; at 1 scontrol resume 1
  touch go
fi
for rank in 0 1 2 3; do await_file finished$rank || result srun_in_step 0 "rank $rank did not finish: $(cat log)"; done
result srun_in_step 1
