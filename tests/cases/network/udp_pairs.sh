#!/bin/sh
# Of five hosts, only the first exchanges UDP with the others. TCP works everywhere, and nobody is silent. Restores must not wait.
# usage: udp_pairs.sh BIN [control]. The control loses nothing.
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" "$HERE/udp_pairs.c" -o program || exit 2
make_hosts 5; start_job 12 ./program
[ "$2" = control ] || for h in 2 3 4 5; do drop "$h" 'ip saddr != 10.99.0.1 meta l4proto udp'; done
touch go; wait
cat out.*; [ "$(cat out.* | grep -c ok=1)" = 5 ]
