#!/usr/bin/env bash
# One of a job's two nodes answers, but has no slurmd, as halfway through a reboot. An mpiexec that needs only the other must run.
# The other's slurmd must log no error for being asked. control: it has its slurmd.
HERE=$(dirname "$(realpath "$0")"); . "$HERE/../lib/lab.sh"; . "$HERE/../lib/slurm_site.sh"
slurm 2
[[ $2 == control ]] || loss="xargs kill -KILL < $W/node3.pid"
at 1 sbatch -Q --no-kill -N 2 -n 4 -o log --wrap "${loss:-true}; timeout 25 $BIN/mpiexec -n 2 --map-by node echo up > out 2>&1; touch over"
await_file over || exit 2
result booting_node $(($(grep -cx up out) == 2 && $(grep -c 'error:.*receive' slurmd2.log) == 0)) "$(tail -n 1 out; grep error: slurmd2.log)"
