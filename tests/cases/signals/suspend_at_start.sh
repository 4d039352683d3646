#!/bin/bash
# Ctrl-Z for 12 s while one login is still under way. The control suspends once the job runs.
. "$(dirname "$(realpath "$0")")/../lib/lab.sh"
hosts 3; seq -f 10.9.0.%g 3 > hostfile; build member
sed -i 's/^exec/[ $host = 10.9.0.3 ] \&\& sleep 2; exec/' rsh
ip netns exec host1 "$BIN/mpiexec" --hostfile hostfile --launcher-exec $W/rsh ./member 1 3 & job=$!
if [ "$2" = control ]; then sleep 3.5; else sleep 1; fi
kill -TSTP $job; sleep 12; kill -CONT $job; wait $job; status=$?
result suspend_at_start $((status == 0)) status=$status
