#!/bin/sh
# Two hosts lose all UDP for 8 s, in which a rank is stopped. The other host must hear of it within 5 s.
# usage: pause_without_udp.sh BIN [control]. The control loses nothing.
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" "$HERE/pause_without_udp.c" -o program || exit 2
make_hosts 2; printf '10.99.0.1 slots=1\n10.99.0.2 slots=2\n' > hosts
start_job 40 -n 3 ./program
[ "$2" = control ] || for h in $HOSTS; do drop "$h" 'meta l4proto udp'; done
touch go; sleep 8; heal; wait
cat out.*; grep -q ok=1 out.1
