#!/bin/bash
# crash_in_cut.sh BIN [first] [control]. Two hosts are cut apart for 3 s. As the cut begins, host 2's machine (or with "first", host 1's)
# crashes while its kernel lives. The survivor must learn of it within 2 s of the heal, and carry on. control: there is no cut.
here=$(dirname "$(realpath "$0")"); . "$here/../lib/lab.sh"
hosts 2; "$BIN/mpicc" "$here/crash_behind_cut.c" -o model || exit 2; seq -f 10.9.0.%g 2 > hostfile
[ "$2" = first ] && victim=(first)
on 1 setsid -w timeout -k 2 30 "$BIN/mpiexec" -n 2 --expel-after 10 --hostfile hostfile --launcher-exec $W/rsh ./model "${victim[@]}" > out 2>&1 & job=$!
await_file ready || exit 2
[ "${*: -1}" = control ] || stop_switch
touch go; sleep 3; resume_switch
wait $job; status=$?; cat out
seconds=$(grep -o 'seconds=.*' out | cut -d= -f2)
result crash_in_cut $((status == 0 && ${seconds:-99} <= 5)) status=$status seconds=$seconds
