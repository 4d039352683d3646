#!/bin/sh
# With --leave-slow, a member that needs a slow machine is stopped, and the run then sits idle for ever.
# Right is to finish the member there, or to exit with 75.
# usage: slow_and_needed.sh BIN [control]     The control has the same slow machine, but no --leave-slow.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/hosts.sh"
. "$HERE/shares.inc"
make_hosts 3
if [ "$2" = control ]; then set --; else set -- --leave-slow; fi
start_shares 130 --members 2 -n 3 --slots 1 "$@" -- ./model
await 200 test -s runs/0/1/stdout || result 0 "it did not start"
signal() { ip netns pids host-3 | xargs -r kill "-$1" 2> /dev/null; }
until [ -e mended ]; do signal STOP; sleep 0.6; signal CONT; sleep 0.15; done &
await 300 grep -q 'is slow' out.1; named=$?
sleep 2; touch go
await 600 test -s status.1
got=$(cat status.1 2> /dev/null) members=$("$BIN/tidelock" report runs | grep -m 1 '^Members')
touch mended; wait
[ "$named" = 0 ] || result 0 "no machine was named slow"
case $got in 0 | 75) result 1 "status $got" ;; esac
result 0 "no end after 60 s. $members"
