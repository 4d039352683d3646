#!/bin/bash
# `scancel --signal=XCPU` (or the signal named as the argument) must reach ranks that catch it, and leave the job running, as under plain srun.
# usage: scancel_signal.sh BIN [control | SIGNAL]. The control sends USR1. Needs root, Slurm and munge.
here=$(dirname "$(realpath "$0")")
. "$here/../lib/lab.sh"; . "$here/../lib/slurm_site.sh"
signal=${2:-XCPU}; [ $signal = control ] && signal=USR1
slurm 2; "$BIN/mpicc" "$here/scancel_signal.c" -o model || exit 2
at 1 setsid -w timeout -k 2 40 salloc --no-kill -N2 "$BIN/mpiexec" --expel-after 5 ./model $(kill -l $signal) > out 2>&1 & job=$!
await_file running || exit 2
at 1 scancel --signal=$signal 1; wait $job; status=$?; cat out
grep -q caught=2 out; result scancel_signal $((!$? && status == 0)) signal=$signal status=$status
