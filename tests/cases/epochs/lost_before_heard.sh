#!/bin/sh
# lost_before_heard.sh BIN: see lost_before_heard.c. Host 1 loses host 2's packets.
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" "$HERE/lost_before_heard.c" -o program || exit 2
make_hosts 3
start_job 30 -n 3 ./program
sleep 0.2
drop 1 'ip saddr 10.99.0.2'
touch go
for _ in $(seq 70); do [ -e told ] && break; sleep 0.1; done
heal
wait
grep -h '^RESULT' out.1 || cat out.*
grep -q '^RESULT.* ok=1' out.1
