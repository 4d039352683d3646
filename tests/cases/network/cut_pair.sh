#!/bin/sh
# Two hosts cannot reach each other for 7 s, while both reach the third. No call may wait for more than 5 s.
# usage: cut_pair.sh BIN [control]. The control loses nothing.
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" "$HERE/one_pair.c" -o program || exit 2
make_hosts 3; start_job 40 ./program 7 1
touch go; sleep 0.3
[ "$2" = control ] || { drop 2 'ip saddr 10.99.0.3'; drop 3 'ip saddr 10.99.0.2'; }
sleep 7; heal; wait
longest=$(sed -n 's/.*longest=//p' out.3); ok=$((${longest:-99} <= 5))
echo "RESULT name=cut_pair ok=$ok longest=$longest"; [ $ok = 1 ]
