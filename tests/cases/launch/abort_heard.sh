#!/bin/bash
# As abort_expelled.sh, but one mpiexec starts every host, and still hears the one that is cut off from the other engines.
# The majority expels that host and succeeds, yet mpiexec must exit with the rank's 7.
# usage: abort_heard.sh BIN abort | exit | lost. With "exit" the rank exits while its mate runs on. With "lost" it aborts, and its host then loses all contact.
. "$(dirname "$0")/../lib/lab.sh"
"$BIN/mpicc" "$LIB/../launch/endings.c" -o model || exit 2
hosts 4; printf '10.9.0.%s slots=2\n' 2 3 4 > hostfile
[ "$2" = exit ] && mode=exit || mode=abort
on 1 setsid -w timeout -k 2 40 "$BIN/mpiexec" -n 6 --expel-after 5 --hostfile hostfile --launcher-exec $W/rsh ./model $mode > out 2>&1 &
until grep -qs ^ready out; do sleep 0.05; done
for other in 2 3; do ip -n host4 route add blackhole 10.9.0.$other; ip -n host$other route add blackhole 10.9.0.4; done
touch go
[ "$2" = lost ] && { sleep 1; ip link set port4 down; }
wait $!; status=$?; tail -n 4 out
expelled=$(grep -c 'lost.*was expelled' out)
result abort_heard $((status == 7)) mode="$2" status=$status expelled="$expelled"
