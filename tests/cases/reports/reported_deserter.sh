#!/bin/sh
# reported_deserter.sh BIN [control]: see reported_deserter.c. Host 1 loses host 2's packets for 0.5 s. control: it loses none.
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" "$HERE/reported_deserter.c" -o program || exit 2
make_hosts 4
start_job 30 -n 4 ./program
[ "$2" = control ] || drop 1 'ip saddr 10.99.0.2'
touch go
sleep 0.5
heal
wait
grep -h '^RESULT' out.* || cat out.*
grep -q '^RESULT.* ok=1' out.*
