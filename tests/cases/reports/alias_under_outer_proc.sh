#!/usr/bin/env bash
# attached_alias.c with "orphaned", in a PID namespace that sees the outer /proc. control: the job has its own /proc.
HERE=$(dirname "$(realpath "$0")"); . "$HERE/../lib/lab.sh"
"$BIN/mpicc" -pthread "$HERE/attached_alias.c" -o model || exit 2
[[ $2 == control ]] && own=--mount-proc
# The page is named after a process's number, which is the same in every such namespace.
unshare -mpf $own sh -c 'mount -t tmpfs none /dev/shm && "$@"; exit' job "$BIN/mpiexec" -n 6 --machines 2 ./model orphaned
