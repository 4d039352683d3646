#!/bin/bash
# Runs a program through as many of Slurm's time limits as it takes. The program must offer saves,
# or save on SIGTERM, and restore when it starts.
# Usage: sbatch --time=12:00:00 --ntasks=4096 requeue.sh CHECKPOINT_DIR PROGRAM [ARGUMENT...]
#SBATCH --no-kill --requeue --open-mode=append

limit=$(date --date="$(squeue --noheader --jobs="$SLURM_JOB_ID" --format=%e)" +%s) || exit
# --timeout leaves the time that the job's saves have been measured to take. A program that saves on
# SIGTERM gets its 25 s afterwards.
mpiexec --timeout $((limit - $(date +%s) - 35)) --checkpoint-dir "$@"
status=$?
((status != 124)) || scontrol requeue "$SLURM_JOB_ID"
exit $status
