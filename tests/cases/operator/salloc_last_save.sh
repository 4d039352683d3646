#!/usr/bin/env bash
# A job that offers its state runs under salloc, as docs/slurm.md advises, and Slurm ends the allocation. As at the time limit, every
# process on the compute nodes gets SIGTERM. The job must save once more, or name what is not on disk. "plain" leaves the teams out.
# With "warned" it runs in a batch script, and only its steps get the signal, as with `#SBATCH --signal=TERM@60`.
# With "control" it runs in a batch script that is cancelled, so mpiexec gets the signal too.
LAB_LIMIT=120 HERE=$(dirname "$(realpath "$0")")
. "$HERE/../lib/lab.sh"
. "$LIB/slurm_site.sh"
slurm 3
"$BIN/mpicc" -O1 -w "$HERE/model.c" -o model || exit 2
[[ $* == *plain* ]] || teams="--team-size 2"
printf '#!/bin/sh\nexec "%s/mpiexec" %s --checkpoint-dir ck --checkpoint-every 600 ./model 0 100000 20 64\n' "$BIN" "$teams" > run.sh
chmod +x run.sh
if [[ $* == *control* || $* == *warned* ]]; then
  at 1 sbatch -N 3 -n 6 --no-kill -o out run.sh > /dev/null
else
  at 1 salloc -N 3 -n 6 --no-kill ./run.sh > out 2>&1 &
fi
for _ in $(seq 600); do grep -qs '^step run0 200$' out && break; sleep 0.05; done
grep -qs '^step run0 200$' out || { cat out; exit 2; }
[[ $* == *warned* && $* != *control* ]] && signal=--signal=TERM
at 1 scancel $signal 1
for _ in $(seq 400); do [ -z "$(at 1 squeue -h)" ] && break; sleep 0.1; done
sleep 3
step=$("$BIN/tidelock" checkpoints ck | awk '$1 == "\"run0\"" { step = $2 } END { print step + 0 }')
result salloc_last_save $((step >= 200)) "signalled after step 200; on disk: step $step; $(grep -c 'not written' out) lines name it"
