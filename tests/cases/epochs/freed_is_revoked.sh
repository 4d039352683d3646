#!/bin/sh
# freed_is_revoked.sh BIN: see freed_is_revoked.c. Two hosts of three ranks each are cut apart for good.
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" "$HERE/freed_is_revoked.c" -o program || exit 2
make_hosts 2
start_job 30 -n 6 --expel-after 5 ./program
sleep 0.2
drop_both_ways 2 ''
wait
grep -h '^RESULT' out.* || cat out.*
grep -q '^RESULT.* ok=1' out.*
