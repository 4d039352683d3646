#!/bin/sh
# The first connection between two live hosts takes 10 s. The call that needs it must wait, and succeed.
# usage: first_dial.sh BIN [control]. The control loses nothing.
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" "$HERE/one_pair.c" -o program || exit 2
make_hosts 8; start_job 40 ./program 1 4  # making the window does not connect ranks 7 and 4
[ "$2" = control ] || drop 5 'ip saddr 10.99.0.8 tcp flags syn'
touch go; sleep 10; heal; wait
said=$(grep -h errors= out.8) statuses=$(sort -u status.* | paste -sd,) ok=0
case "$2 $said $statuses" in "control errors=0 "*" 0" | " errors=0 longest=1"?" 0") ok=1 ;; esac
echo "RESULT name=first_dial ok=$ok $said statuses=$statuses"; [ $ok = 1 ]
