#!/bin/sh
# As restores/last_sends, but the cut lasts 4.5 s, and nobody is expelled. The dead rank's sends had returned, so they must be received.
# The control's cut lasts 1.5 s.
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" -O1 -w "$HERE/last_sends.c" -o program || exit 2
make_hosts 3
start_job 30 -n 3 ./program
sleep 0.5
drop 1 "ip saddr 10.99.0.2"
touch go
if [ "$2" = control ]; then sleep 1.5; else sleep 4.5; fi
heal
wait
grep -h '^RESULT' out.1 || cat out.*
grep -q '^RESULT.* ok=1' out.1
