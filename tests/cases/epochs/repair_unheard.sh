#!/bin/sh
# repair_unheard.sh BIN [control]: see repair_unheard.c. Host 2 goes unheard from just after the flush of MPIX_Win_repaired has arrived.
# Rank 0 looks once the network has healed, and rank 1's message has come. control: the cut lasts 1 s.
# during: it looks before that, and the call must succeed.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" "$HERE/repair_unheard.c" -o program || exit 2
await() { for _ in $(seq 300); do [ -e "$1" ] && return; sleep 0.05; done; }
make_hosts 3
start_job 40 -n 3 ./program "${2:-after}"
drop 2 'ip saddr 10.99.0.1'
touch go; sleep 0.15
drop 1 'ip saddr 10.99.0.2'
drop 3 'ip saddr 10.99.0.2'
on 2 nft flush chain ip f in
if [ "${2:-}" = control ]; then sleep 1; heal; fi
await returned
if [ "${2:-}" = during ]; then await looked; fi
heal
wait
grep -h '^rep' out.*
grep -h '^RESULT' out.* || cat out.*
grep -q '^RESULT.* ok=1' out.*
