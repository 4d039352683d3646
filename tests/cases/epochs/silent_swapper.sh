#!/bin/sh
# silent_swapper.sh BIN [control]: see silent_swapper.c. Host 1 loses the TCP packets of the seven others for 4 s. "control" has no cut.
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" "$HERE/silent_swapper.c" -o program || exit 2
make_hosts 8
sed -i '1s/$/:2/; 2,$s/$/:1/' hosts
start_job 40 -n 9 ./program
sleep 0.2
[ "$2" = control ] || drop 1 'ip saddr != 10.99.0.1 ip protocol tcp'
sleep 4
heal
touch healed
wait
cat out.*
[ "$(grep -c '^RESULT.* ok=1' out.1)" = 2 ] && ! grep -qv '^0$' status.*
