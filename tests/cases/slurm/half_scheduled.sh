#!/bin/bash
# A batch script starts its own host's share itself, and the others by ssh or pdsh, which drop the scheduler's variables. In the control all have them.
. "$(dirname "$(realpath "$0")")/../lib/lab.sh"
hosts 3; seq -f 10.9.0.%g 3 > hostfile; (umask 077; head -c 32 /dev/urandom > key)
for i in 1 2 3; do
  id=; [ $i = 1 ] || [ "$2" = control ] && id=PBS_JOBID=4711.server
  on $i env $id "$BIN/mpiexec" --hostfile hostfile --self 10.9.0.$i --key-file key --start-timeout 8 echo ran > out.$i &
done
wait
ran=$(cat out.* | grep -c ran); result half_scheduled $((ran == 3)) ran=$ran
