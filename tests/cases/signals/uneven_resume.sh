#!/bin/bash
# Ctrl-Z, and then the terminal closes. All hosts must resume together. mpiexec's host is one of the three.
# Before that a firewall refuses one host for a moment, which must not wake it. The control resumes the job as `fg` does.
here=$(dirname "$(realpath "$0")")
. "$here/../lib/lab.sh"
hosts 3; "$BIN/mpicc" "$here/uneven_resume.c" -o model || exit 2
ip netns exec host1 env --default-signal=HUP "$BIN/mpiexec" --timeout 40 -H 10.9.0.1,10.9.0.2,10.9.0.3 --launcher-exec $W/rsh ./model > out 2>&1 & job=$!
for rank in 0 1 2; do await_file pid.$rank || exit 2; done
await() { for _ in $(seq 500); do "$@" && return; sleep 0.01; done; return 1; }
stopped() { grep -q '^State:.T' "/proc/$1/status"; }
kill -TSTP $job; await stopped $job || exit 2
port=$(on 1 ss -Hltnp | awk -v owner="pid=$job," 'index($0, owner) { sub(/.*:/, "", $4); print $4 }')
# shellcheck disable=SC2317,SC2329
refused() { on 1 nft list ruleset | grep -q 'packets [3-9]'; }
# shellcheck disable=SC2317,SC2329
unread() { on 1 ss -Htn "sport = $port and dst $1" | awk '$2 > 0 { some = 1 } END { exit !some }'; }
on 1 nft "add table ip t; add chain ip t c { type filter hook input priority 0; }
  add rule ip t c ip saddr 10.9.0.3 tcp dport $port counter reject with tcp reset" && await refused || exit 2
stopped "$(cat pid.2)"; held=$((!$?))
on 1 nft flush ruleset
# With a beat unread, mpiexec's death resets a connection.
await unread 10.9.0.2 || exit 2
[ "$2" = control ] || kill -HUP $job
kill -CONT $job; sleep 5; touch end
for rank in 0 1 2; do await_file errors.$rank; done; cat errors.* out
result uneven_resume $((held && $(cat errors.* | grep -c ' 0 errors') == 3)) held=$held
