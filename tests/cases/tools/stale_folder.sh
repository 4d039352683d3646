#!/bin/bash
# A share of a first attempt is left waiting on host 2. The user launches the same command on both hosts from another folder, whose input
# differs. That job must give sum=2 or fail. With "control" the two commands differ too.
. "$(dirname "$0")/../lib/lab.sh"
hosts 2; build member; seq -f 10.9.0.%g 2 > hostfile; (umask 077; head -c 32 /dev/urandom > key)
mkdir old new; echo 100 > old/input; echo 1 > new/input
start() {  # HOST FOLDER NAME
  cd $2 && on $1 setsid -w timeout -k 2 20 "$BIN/mpiexec" -n 2 --hostfile $W/hostfile --key-file $W/key --start-timeout 4 --self 10.9.0.$1 \
    sh -c 'exec ../member $(cat input)' $3 > out$1 2>&1
}
start 2 old "$([ "$2" = control ] && echo other || echo model)" &
sleep 1
start 2 new model &
(start 1 new model); status=$?
wait; tail ./*/out? | grep .
sum=$(grep -o 'sum=.*' new/out1)
[ "$status" != 0 -o "$sum" = sum=2 ]; result stale_folder $((!$?)) status=$status ${sum:-sum=none} expected=2
