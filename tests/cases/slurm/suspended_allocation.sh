#!/bin/bash
# Slurm suspends a job that runs under `salloc --no-kill`, as the manual advises, and resumes it 18 s later (--expel-after 5). The job must finish.
# usage: suspended_allocation.sh BIN [control]. The control suspends it for 4 s. Needs root, Slurm and munge.
here=$(dirname "$(realpath "$0")")
. "$here/../lib/lab.sh"; . "$here/../lib/slurm_site.sh"
slurm 3; build steady
at 1 setsid -w timeout -k 2 45 salloc --no-kill -N3 "$BIN/mpiexec" --expel-after 5 ./steady 8 8 > out 2>&1 & job=$!
await_file running || exit 2
[ "$2" = control ] && seconds=2 || seconds=16
at 1 scontrol suspend 1; sleep 2; sleep $seconds; at 1 scontrol resume 1
wait $job; status=$?; cat out
finished=$(ls | grep -c '^done')
result suspended_allocation $((status == 0 && finished == 3)) status=$status ranks_finished=$finished of=3
