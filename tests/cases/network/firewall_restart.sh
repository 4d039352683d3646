#!/bin/bash
# firewall_restart.sh BIN [control]. Two hosts with stateful firewalls, with the usual timeouts. One firewall loses its table, as in a
# restart. 6 s later a machine crashes while its kernel lives; the survivor of two must carry on. control: the table is kept.
here=$(dirname "$(realpath "$0")"); . "$here/../lib/lab.sh"
hosts 2; "$BIN/mpicc" "$here/crash_behind_cut.c" -o model || exit 2; seq -f 10.9.0.%g 2 > hostfile
for i in 1 2; do
  on $i nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c ct state invalid drop' || exit 2
  on $i sysctl -q net.netfilter.nf_conntrack_tcp_loose=0 || exit 2
done
on 1 setsid -w timeout -k 2 55 "$BIN/mpiexec" -n 2 --expel-after 10 --hostfile hostfile --launcher-exec $W/rsh ./model > out 2>&1 & job=$!
await_file ready || exit 2; sleep 2
# As conntrack -F does.
[ "$2" = control ] || on 1 python3 -c 'import socket, struct
s = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, 12); s.send(struct.pack("IHHIIBBH", 20, 258, 5, 1, 0, 2, 0, 0))
print("flushed:", struct.unpack_from("i", s.recv(99), 16)[0])' || exit 2
sleep 6; touch go
wait $job; status=$?; cat out
seconds=$(grep -o 'seconds=.*' out | cut -d= -f2)
result firewall_restart $((status == 0 && ${seconds:-99} < 5)) status=$status seconds=$seconds
