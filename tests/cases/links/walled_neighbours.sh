#!/bin/sh
# Every host but the last is behind a firewall that admits no connections. The last then needs one
# to host 2, which must be the one that is expelled.
# usage: walled_neighbours.sh BIN HOSTS [control]
#   control  only host 2 has a firewall
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" -w "$HERE/first_word.c" -o program || exit 2
walled=$(seq $(($2 - 1)))
[ "$3" = control ] && walled=2
make_hosts "$2"
for h in $walled; do drop "$h" 'iif eth0 tcp flags & (syn | ack) == syn' || exit 2; done
start_job 90 -n "$2" --expel-after 12 ./program $(($2 - 1)) 1
touch go
for _ in $(seq 120); do grep -q 'was expelled,' out.1 || sleep 0.5; done
expelled=$(sed -n 's/.*machine 10.99.0.\([0-9]*\).* was expelled,.*/\1/p' out.1 | paste -sd,)
grep -h '^tidelock' out.1 | cut -c 1-200
end_hosts
ok=0; [ "$expelled" = 2 ] && ok=1
echo "RESULT name=walled_neighbours ok=$ok expelled=${expelled:-none}"
[ $ok = 1 ]
