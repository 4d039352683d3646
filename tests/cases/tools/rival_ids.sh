#!/bin/bash
# Shares of two different scheduler jobs meet through a first host that knows no id. In the control all that have an id have the same one, and the job must run.
. "$(dirname "$(realpath "$0")")/../lib/lab.sh"
hosts 3; seq -f 10.9.0.%g 3 > hostfile; (umask 077; head -c 32 /dev/urandom > key); build member
ids=("" "" PBS_JOBID=4711.server PBS_JOBID=4712.server); inputs=("" 1 1 1)
[ "$2" = control ] && ids[2]=${ids[3]} || inputs[2]=100
for i in 1 2 3; do
  on $i env ${ids[i]} INPUT=${inputs[i]} "$BIN/mpiexec" --hostfile hostfile --self 10.9.0.$i --key-file key --start-timeout 8 sh -c 'exec ./member $INPUT' > out.$i 2>&1 &
  sleep "${GAP:-0}"
done
wait; cat out.*; sum=$(grep -ho 'sum=.*' out.*)
if [ "$2" = control ]; then [ "$sum" = sum=3 ]; else [ -z "$sum" ]; fi
result rival_ids $((! $?)) "$sum"
