#!/bin/sh
# outnumbered_writer.sh BIN [gate|control]: see outnumbered_writer.c. The writer is the first target.
# gate: it is the second, whose engine then sees nothing of its epoch. control: there is no writer.
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" "$HERE/outnumbered_writer.c" -o program || exit 2
await() { for _ in $(seq 1500); do [ -e "$1" ] && return; sleep 0.01; done; }
case $2 in gate) writer=5 ;; control) writer=-1 ;; *) writer=4 ;; esac
make_hosts 6
start_job 40 -n 6 ./program "$writer"
for h in 1 2 3 4; do drop "$h" 'ip saddr 10.99.0.5-10.99.0.6'; done
for h in 5 6; do drop "$h" 'ip saddr 10.99.0.1-10.99.0.4'; done
[ "$2" = control ] || await updated
drop 6 'ip saddr 10.99.0.5'
drop 5 ''
await return
for h in 1 2 3 4 6; do on "$h" nft 'flush chain ip f in; add rule ip f in ip saddr 10.99.0.5 drop'; done
await "done"
heal
wait
grep -h '^RESULT' out.* || cat out.*
grep -q '^RESULT.* ok=1' out.*
