#!/usr/bin/env bash
# told_by_kernel.c, in a PID namespace that sees the outer /proc. control: the job has its own /proc.
HERE=$(dirname "$(realpath "$0")"); . "$HERE/../lib/lab.sh"
"$BIN/mpicc" -pthread "$HERE/told_by_kernel.c" -o model || exit 2
[[ $2 == control ]] && own=--mount-proc
for machines in 1 2; do
  unshare -pf $own sh -c '"$@"; exit' job "$BIN/mpiexec" -n 4 --machines $machines ./model sent || exit
done
