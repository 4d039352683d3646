#!/bin/bash
# Runs a program through as many of Slurm's time limits as it takes. The program must offer saves,
# or save on SIGTERM, and restore when it starts.
# Usage: sbatch --time=12:00:00 --ntasks=4096 requeue.sh CHECKPOINT_DIR PROGRAM [ARGUMENT...]
#SBATCH --no-kill --requeue --open-mode=append --signal=B:USR1@60

mpiexec --checkpoint-dir "$@" &
job=$!
# Slurm sends USR1 about a minute before the limit. scancel does not, so it ends the run.
trap 'kill -TERM $job; wait $job; scontrol requeue "$SLURM_JOB_ID"' USR1
wait $job
