#!/usr/bin/env bash
# Where Slurm knows a step's processes by their group, its SIGUSR1 must reach mpiexec's ranks. control: srun starts them.
# shellcheck disable=SC2016,SC2034
SITE_SETTINGS=ProctrackType=proctrack/pgid
HERE=$(dirname "$(realpath "$0")"); . "$HERE/../lib/lab.sh"; . "$HERE/../lib/slurm_site.sh"
slurm 2
start=$BIN/mpiexec
[[ $2 != control ]] || start=srun
at 1 salloc --no-kill -N 2 "$start" sh -c 'trap "touch warned" USR1; touch up; until [ -e go ]; do sleep 0.1; done' &
await_file up || exit 2
at 1 scancel --signal=USR1 1
for _ in {1..50}; do [[ -e warned ]] || sleep 0.1; done
[[ ! -e warned ]] || result pgid_site 1
result pgid_site 0 "no rank had the signal"
