#!/usr/bin/env bash
# A job has a PID namespace of its own, but sees the outer /proc, where the numbers of its ranks are those of zombies.
# A rank that outlives its first thread must not be taken for dead.
# control: the job has its own /proc.
HERE=$(dirname "$(realpath "$0")"); . "$HERE/../lib/lab.sh"
"$BIN/mpicc" -pthread "$HERE/outlived_thread.c" -o model || exit 2
python3 -c 'import os, signal
for _ in range(200): os.fork() or os._exit(0)
open("zombies", "w"); signal.pause()' &
await_file zombies || exit 2
[[ $2 == control ]] && own=--mount-proc
# The first numbers are used up, since this script's own processes have had them outside.
unshare -pf $own sh -c 'for _ in $(seq 80); do (:); done; "$@"' job "$BIN/mpiexec" -n 4 --machines 2 ./model
