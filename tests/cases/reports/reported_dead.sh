#!/bin/sh
# reported_dead.sh BIN [control]: see reported_dead.c. Host 1 loses host 2's packets for about 1 s.
# control: the program waits for MPIX_Win_get_failed to list the death (the cut then lasts about 2 s).
. "$(dirname "$0")/../lib/hosts.sh"
shift
"$BIN/mpicc" "$HERE/reported_dead.c" -o program || exit 2
make_hosts 4
start_job 40 -n 4 ./program "$@"
drop 1 'ip saddr 10.99.0.2'
touch go
for _ in $(seq 170); do [ -e saved ] && break; sleep 0.01; done
on 1 nft flush chain ip f in
wait
grep -h '^RESULT' out.* || cat out.*
grep -q '^RESULT.* ok=1' out.*
