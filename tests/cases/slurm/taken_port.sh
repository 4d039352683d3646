#!/usr/bin/env bash
# Under srun, one of two nodes finds its --port taken. The other must end too, and not wait until --start-timeout.
# folder: the port is free, but the checkpoint folder cannot be made. control: the port is free.
HERE=$(dirname "$(realpath "$0")"); . "$HERE/../lib/lab.sh"; . "$HERE/../lib/slurm_site.sh"
slurm 2
taken=7100; [[ $2 ]] && taken=7101
[[ $2 == folder ]] && folder=--checkpoint-dir=/proc/saves
on 3 python3 -c "import signal, socket; held = socket.create_server(('', $taken)); open('held', 'w'); signal.pause()" &
await_file held || exit 2
build healer
TIDELOCK_SRUN_OPTIONS="--port 7100 --start-timeout 3 $folder" at 1 timeout 30 srun -Q --mpi=pmi2 --no-kill --kill-on-bad-exit=0 --wait=0 -N2 -n2 ./healer plain > out 2>&1
result taken_port $(($? != 124 && $(grep -c 'did not form within\|has not started' out) == 0)) "$(cat out)"
