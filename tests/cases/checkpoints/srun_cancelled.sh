#!/bin/bash
# srun starts ranks that do not catch SIGTERM. The job is cancelled while their last save is on its way to a slow disk.
# The tasks are slow to say that they stay. The save must get there. The control waits for a sync first.
HERE=$(dirname "$(realpath "$0")")
. "$HERE/../lib/lab.sh"
. "$LIB/slurm_site.sh"
"$BIN/mpicc" -O1 "$HERE/saver.c" -o saver && cc -shared -fPIC "$HERE/slow_disk.c" "$HERE/slow_stay.c" -o slow.so || exit 2
slurm 2
[[ $2 == control ]] && sync=sync:a
TIDELOCK_SRUN_OPTIONS="--checkpoint-dir $W/saves" at 1 srun -Q --mpi=pmi2 --no-kill --kill-on-bad-exit=0 --wait=0 -N 2 -n 2 "${tracked[@]}" \
  "env --default-signal=TERM SLOW_WHILE=$W/slow LD_PRELOAD=$W/slow.so ./saver save:a:1 sync:a mark:slow save:a:2 $sync mark:saved await:never" &
await_file saved || exit 2
at 1 scancel 1
wait $!; status=$?
step=$("$BIN/tidelock" checkpoints saves | awk '/^"a".*whole/ {print $2}')
result srun_cancelled $((step == 2 && status != 0)) "status=$status step_on_disk=${step:-none}"
