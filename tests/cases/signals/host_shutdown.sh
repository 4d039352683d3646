#!/bin/bash
# One of three --self hosts is shut down in order: every process on it gets SIGTERM, oldest first. The program handles losses, so the other two
# must finish. usage: host_shutdown.sh BIN [control]. The control crashes that host with SIGKILL.
here=$(dirname "$(realpath "$0")"); lab=$here/../lib/lab.sh
. "$lab"
hosts 3; build member; (umask 077; head -c 32 /dev/urandom > key)
for h in 1 2 3; do { on $h "$BIN/mpiexec" -H 10.9.0.1,10.9.0.2,10.9.0.3 --self 10.9.0.$h --key-file key ./member 1 6 > out.$h 2>&1; echo $? > status.$h; } & done
sleep 3
[ "$2" = control ] && signal=KILL || signal=TERM
for pid in $(ip netns pids host3 | sort -n); do kill -$signal "$pid" 2> /dev/null; sleep "${GAP:-0.002}"; done
wait; cat out.1
result host_shutdown $(($(cat status.1) == 0 && $(cat status.2) == 0)) statuses=$(cat status.[123] | paste -sd,)
