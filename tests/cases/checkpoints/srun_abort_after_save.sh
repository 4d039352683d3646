#!/bin/bash
# srun starts ranks that save a checkpoint, and one then calls MPI_Abort. The job must say so, and no engine may crash.
# The control saves nothing.
HERE=$(dirname "$(realpath "$0")")
. "$HERE/../lib/lab.sh"
. "$LIB/slurm_site.sh"
"$BIN/mpicc" -O1 "$HERE/saver.c" -o saver || exit 2
slurm 2
[[ $2 == control ]] || save="save:a:1 sync:a"
TIDELOCK_SRUN_OPTIONS="--checkpoint-dir $W/saves" at 1 timeout 40 srun -Q --mpi=pmi2 --no-kill --kill-on-bad-exit=0 --wait=0 -N 2 -n 4 \
  ./saver $save abort:7 > out 2>&1
status=$?; cat out
grep -q 'MPI_Abort with code 7' out && ! grep -q 'machine was lost' out
result srun_abort_after_save $((!$?)) "status=$status"
