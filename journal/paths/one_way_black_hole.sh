#!/bin/sh
# Host 2 loses large packets from host 1, in that direction only. Host 1's call there must fail, although host 2
# keeps sending 260 KB a second the other way. The manual gives 28 s where a path counts as full.
# usage: one_way_black_hole.sh BIN [control]
#   control  host 2 sends nothing
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" -w "$HERE/roles.c" -o program || exit 2
back=stream:0:2600:0
[ "$2" = control ] && back=idle
make_hosts 3
start_job 80 -n 3 --expel-after 70 ./program put:1:8000 $back idle
drop 2 'ip saddr 10.99.0.1 meta length > 1400'
touch fault go
for _ in $(seq 40); do grep -q '^rank0' out.1 || sleep 1; done
seconds=$(sed -n 's/^rank0 .* error=[1-9].* at=\([0-9]*\).*/\1/p' out.1)
end_hosts
ok=$((${seconds:-99} <= 40))
echo "RESULT name=one_way_black_hole ok=$ok seconds=${seconds:-more}"
[ $ok = 1 ]
