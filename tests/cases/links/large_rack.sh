#!/bin/sh
# Hosts 1 to 5 of 11 share a rack, and host 1 writes to host 11. The rack's uplink blocks TCP. Host 1 must be the one expelled.
# usage: large_rack.sh BIN [control]
#   control  the rack has only hosts 1 to 4, which are not most of host 1's panel
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" -w "$HERE/roles.c" -o program || exit 2
last=5
[ "$2" = control ] && last=4
make_hosts 11
start_job 100 -n 11 --expel-after 20 ./program put:10:8 idle idle idle idle idle idle idle idle idle idle
for h in $HOSTS; do
  [ "$h" -le $last ] && others="10.99.0.$((last + 1))-10.99.0.11" || others="10.99.0.1-10.99.0.$last"
  drop "$h" "ip saddr $others meta l4proto tcp"
done
touch go
for _ in $(seq 120); do grep -q 'was expelled,' out.* || sleep 0.5; done
expelled=$(sed -n 's/.*machine 10.99.0.\([0-9]*\).* was expelled,.*/\1/p' out.* | sort -u | paste -sd,)
end_hosts
ok=0; [ "$expelled" = 1 ] && ok=1
echo "RESULT name=large_rack ok=$ok expelled=${expelled:-none}"
[ $ok = 1 ]
