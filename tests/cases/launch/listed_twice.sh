#!/usr/bin/env bash
# A list names one host twice, by different addresses. That host must not become two machines.
HERE=$(dirname "$(realpath "$0")"); . "$HERE/../lib/lab.sh"
hosts 2
on 2 ip address add 10.9.1.2/24 dev eth0; on 1 ip route add 10.9.1.0/24 dev eth0
job() { on 1 timeout 20 "$BIN/mpiexec" --launcher-exec $W/rsh -H "$1" sh -c 'echo $TIDELOCK_LOCAL_RANK' 2>&1 | sort | xargs; }
own=$(job localhost,10.9.0.1,10.9.0.2) other=$(job 10.9.0.1,10.9.0.2,10.9.1.2)
[[ $own == '0 0 1' && $other == *'are one host'* ]] && ok=1 || ok=0
result listed_twice $ok "the host of mpiexec twice: [$own]; another twice: [$other]"
