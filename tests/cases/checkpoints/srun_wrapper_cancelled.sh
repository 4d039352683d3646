#!/bin/bash
# srun starts each rank behind a script that SIGTERM kills. The job is cancelled while the disk holds up its last save.
# The save must get there. The control's script uses exec.
HERE=$(dirname "$(realpath "$0")")
. "$HERE/../lib/lab.sh"
. "$LIB/slurm_site.sh"
"$BIN/mpicc" -O1 "$HERE/saver.c" -o saver && cc -shared -fPIC "$HERE/slow_sync.c" -o slow.so || exit 2
slurm 2
[[ $2 == control ]] && how="exec"
printf '%s\n' "$how ./saver save:a:1 sync:a mark:stuck save:a:2 mark:saved await:never" 'echo finished' > wrapper
TIDELOCK_SRUN_OPTIONS="--checkpoint-dir $W/saves" at 1 srun -Q --mpi=pmi2 --no-kill --kill-on-bad-exit=0 --wait=0 -N 2 -n 2 "${tracked[@]}" \
  "env --default-signal=TERM STUCK_WHILE=$W/stuck LD_PRELOAD=$W/slow.so sh wrapper" & job=$!
await_file saved && at 1 scancel 1 || exit 2
while [[ $(pgrep -x saver) ]]; do sleep 0.1; done
# The disk goes on when the job has ended, or has plainly waited for it.
for _ in $(seq 150); do kill -0 $job 2> /dev/null && sleep 0.1; done
rm stuck; wait $job; status=$?
step=$("$BIN/tidelock" checkpoints saves | awk '/^"a".*whole/ {print $2}')
result srun_wrapper_cancelled $((step == 2 && status != 0)) "status=$status step_on_disk=${step:-none}"
