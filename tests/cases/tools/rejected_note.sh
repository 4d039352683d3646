#!/bin/bash
# mpiexec on a login host is killed, and the job goes on. For a moment a firewall rejects the login host's connections, and the user runs
# `tidelock jobs`. Afterwards the tool must still find and stop the job. usage: rejected_note.sh BIN [control]. The control's firewall drops.
here=$(dirname "$(realpath "$0")"); lab=$here/../lib/lab.sh
. "$lab"
hosts 4; build member
# Each host has a /tmp of its own.
sed -i 's|^exec |export TIDELOCK_RUN_DIR=/run/lab/jobs-$host; exec |' rsh
ip netns exec host1 "$BIN/mpiexec" --launcher-exec "$W/rsh" -H 10.9.0.2,10.9.0.3,10.9.0.4 sh -c './member 1 50' > log 2>&1 & launcher=$!
for _ in $(seq 100); do grep -qs . log && break; [ "$(ls -d jobs*/*.job 2>/dev/null | wc -l)" = 4 ] && break; sleep 0.1; done
sleep 1; kill -KILL $launcher; wait $launcher 2>/dev/null
before=$(on 1 "$BIN/tidelock" jobs | tail -n +2 | wc -l)
[ "$2" = control ] && action=drop || action=reject
for h in 2 3 4; do on $h nft "add table ip f; add chain ip f in { type filter hook input priority 0; }; add rule ip f in ip saddr 10.9.0.1 $action" || exit 2; done
on 1 "$BIN/tidelock" jobs > /dev/null
for h in 2 3 4; do on $h nft flush ruleset; done
running=$(pgrep -cx member)
said=$(on 1 "$BIN/tidelock" stop 2>&1); status=$?
result rejected_note $((before == 1 && running == 3 && status == 0)) "listed_before=$before running=$running stop=$status: $said"
