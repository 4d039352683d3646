#!/usr/bin/env bash
# srun starts the ranks in unusual surroundings.
#   closed: they have no standard input, and must exit with 0.
#   unshared: one node does not see the checkpoint folder. All must fail, and not wait until --start-timeout.
#   shared: both see it, and must finish.
HERE=$(dirname "$(realpath "$0")"); . "$HERE/../lib/lab.sh"; . "$HERE/../lib/slurm_site.sh"
slurm 2; build healer
mkdir node2 node3
case $2 in
  closed) task='exec ./healer plain <&-' ;;
  unshared) task='cd $SLURMD_NODENAME; exec ../healer plain' ;;
  *) task='exec ./healer plain' ;;
esac
TIDELOCK_SRUN_OPTIONS=--checkpoint-dir=saves at 1 timeout 30 srun -Q --mpi=pmi2 --no-kill --kill-on-bad-exit=0 --wait=0 -N2 -n4 sh -c "$task" > out 2>&1
status=$?
[[ $2 == unshared ]] || result srun_surroundings $((status == 0)) "status $status: $(cat out)"
result srun_surroundings $((status != 0 && status != 124 && $(grep -c 'on node3, .* is not shared with node2' out) == 1)) "status $status: $(cat out)"
