#!/usr/bin/env bash
# srun starts one task on each of two nodes, and one is killed. It must be respawned.
HERE=$(dirname "$(realpath "$0")"); . "$HERE/../lib/lab.sh"; . "$HERE/../lib/slurm_site.sh"
slurm 2; "$BIN/mpicc" "$HERE/srun_in_step.c" -o model || exit 2
at 1 sbatch -Q --no-kill -N2 -n2 -o log --wrap "srun --mpi=pmi2 --no-kill --kill-on-bad-exit=0 --wait=0 ./model cancel"
await_file up && touch go && await_file finished0 && await_file finished1
result srun_lone_task $((!$?)) "$(cat log)"
