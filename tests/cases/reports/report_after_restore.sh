#!/bin/bash
# A report about a write that a restore has undone appears after that restore.
# usage: report_after_restore.sh BIN [control]   Rank 3's host is deaf to rank 6's for about 10 s.
# "control" leaves that out.
[ -n "$LAB_INSIDE" ] || HERE=$(dirname "$(realpath "$0")")
export HERE
. "$HERE/../lib/lab.sh"
hosts 8; ip addr add 10.9.0.254/24 dev switch
"$BIN/mpicc" "$HERE/report_after_restore.c" -o program || exit 2
"$BIN/mpiexec" --timeout 40 --launcher-exec ./rsh -H "$(seq -s, -f 10.9.0.%g 8)" ./program >out 2>&1 &
await_file ready
[ "$2" = control ] || on 4 nft "add table ip f; add chain ip f in { type filter hook input priority 0; }; add rule ip f in ip saddr 10.9.0.7 drop"
touch go; await_file unlocked; sleep 1; on 4 nft flush ruleset
wait; cat out
result report_after_restore "$(grep -c 'restore=0 cell=7 reports=0 flags=-1 save=0' out)"
