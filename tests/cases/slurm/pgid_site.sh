#!/usr/bin/env bash
# Where Slurm knows a step's processes by their group, its SIGUSR1 must reach each of mpiexec's ranks once. control: srun starts them.
# With "suspend", its suspension must stop and resume them.
# shellcheck disable=SC2016,SC2034
SITE_SETTINGS=ProctrackType=proctrack/pgid
HERE=$(dirname "$(realpath "$0")"); . "$HERE/../lib/lab.sh"; . "$HERE/../lib/slurm_site.sh"
slurm 2
start=$BIN/mpiexec
[[ $* != *control ]] || start=srun
cat > rank.py <<'END'
import os, signal, time
rank = os.environ["SLURM_PROCID"]
signal.signal(signal.SIGUSR1, lambda *_: open("warned" + rank, "a").write("x"))
os.symlink(f"/proc/{os.getpid()}", "up" + rank)
while not os.path.exists("go"):
    time.sleep(0.05)
END
at 1 salloc -Q --no-kill -N 2 "$start" python3 rank.py & job=$!
await_file up0 && await_file up1 || exit 2
if [[ $2 == suspend ]]; then
  at 1 scontrol suspend 1
  for ((end = SECONDS + 20; $(grep -l '^State:.T' up?/status | wc -l) < 2; )); do
    ((SECONDS < end)) || result pgid_site 0 "the ranks ran on"
    sleep 0.1
  done
  at 1 scontrol resume 1
else
  at 1 scancel --signal=USR1 1
  await_file warned0 && await_file warned1 || result pgid_site 0 "a rank did not have the signal"
fi
touch go; wait $job; status=$?
[[ $status == 0 && ($2 == suspend || $(cat warned?) == xx) ]]
result pgid_site $((!$?)) "status=$status"
