#!/bin/sh
# Eight hosts each write to the next. Host 3 becomes deaf to all but one of them. Only it may be expelled.
# usage: deaf_in_ring.sh BIN HEARD [tcp]
#   HEARD  the host that it still hears
#   tcp    it still hears everybody's datagrams
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" -w "$HERE/roles.c" -o program || exit 2
make_hosts 8
# shellcheck disable=SC2046 # a role for each rank
start_job 130 -n 8 --expel-after 15 ./program $(seq -f put:%g:8 7) put:0:8
drop 3 "iif eth0 ip saddr != 10.99.0.$2 ${3:+meta l4proto tcp}"
touch go
expelled() { grep -h 'was expelled, with' out.* | grep -o '10.99.0.[0-9]' | cut -d. -f4 | sort -u | paste -sd,; }
for _ in $(seq 200); do [ -z "$(expelled)" ] || break; sleep 0.5; done
sleep 5
gone=$(expelled)
grep -h '^tidelock' out.1 out.5 | cut -c 1-200
end_hosts
ok=0; [ "$gone" = 3 ] && ok=1
echo "RESULT name=deaf_in_ring ok=$ok expelled=${gone:-none}"
[ $ok = 1 ]
