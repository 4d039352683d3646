#!/bin/sh
# told_by_file.sh BIN [control|fence|post|flag]: see told_by_file.c. Hosts 1 and 4 lose host 2's packets for about 1.2 s.
# They lose datagrams, which carry the news, for 1.5 s more.
# control: datagrams get through all the time.
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" "$HERE/told_by_file.c" -o program || exit 2
make_hosts 4
start_job 30 -n 4 ./program "${2:-lock}"
sleep 0.1
drop 1 'ip saddr 10.99.0.2'
drop 4 'ip saddr 10.99.0.2'
[ "$2" = control ] || { drop 1 'ip protocol udp'; drop 4 'ip protocol udp'; }
touch go
for _ in $(seq 200); do [ -e saved ] && break; sleep 0.01; done
[ "$2" = control ] || { on 1 nft 'flush chain ip f in; add rule ip f in ip protocol udp drop'; sleep 1.5; }
heal
wait
grep -h '^RESULT' out.* || cat out.*
grep -q '^RESULT.* ok=1' out.*
