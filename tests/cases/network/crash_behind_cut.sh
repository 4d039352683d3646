#!/bin/bash
# crash_behind_cut.sh BIN [control|quick]. Two hosts whose firewalls forget a connection after 19 idle seconds, standing for the usual hour.
# Later the hosts are cut apart for 6 s, and host 2's machine crashes in the cut while its kernel lives. The survivor of two must
# carry on. control: the firewalls forget nothing. quick: they forget after 4 s.
here=$(dirname "$(realpath "$0")"); . "$here/../lib/lab.sh"
hosts 2; "$BIN/mpicc" "$here/crash_behind_cut.c" -o model || exit 2; seq -f 10.9.0.%g 2 > hostfile
[ "$2" = control ] && idle=1000 || idle=19
[ "$2" = quick ] && idle=4 calm=1 expel=8 || calm=16 expel=15
for i in 1 2; do
  on $i nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c ct state invalid drop' || exit 2
  on $i sysctl -q net.netfilter.nf_conntrack_tcp_loose=0 net.netfilter.nf_conntrack_tcp_timeout_established=$idle || exit 2
done
on 1 setsid -w timeout -k 2 55 "$BIN/mpiexec" -n 2 --expel-after $expel --hostfile hostfile --launcher-exec $W/rsh ./model > out 2>&1 & job=$!
await_file ready || exit 2; sleep $calm
stop_switch; sleep 5.5; touch go; sleep 0.5; resume_switch
wait $job; status=$?; cat out
seconds=$(grep -o 'seconds=.*' out | cut -d= -f2)
result crash_behind_cut $((status == 0 && ${seconds:-99} < 5)) status=$status seconds=$seconds
