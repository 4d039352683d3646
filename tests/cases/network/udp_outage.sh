#!/bin/sh
# Every host loses all UDP for 14 s, well short of --expel-after. Calls on a stream that works must not fail.
# usage: udp_outage.sh BIN [control]. The control loses nothing.
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" "$HERE/one_pair.c" -o program || exit 2
make_hosts 3; start_job 40 ./program 15 0
touch go; sleep 0.5
[ "$2" = control ] || for h in $HOSTS; do drop "$h" 'meta l4proto udp'; done
sleep 14; heal; wait
said=$(grep -h errors= out.3) statuses=$(cat status.* | paste -sd,) ok=0
case "$said $statuses" in "errors=0 "*" 0,0,0") ok=1 ;; esac
echo "RESULT name=udp_outage ok=$ok $said statuses=$statuses"; [ $ok = 1 ]
