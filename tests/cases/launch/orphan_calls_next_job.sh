#!/usr/bin/env bash
# A job loses its mpiexec and runs on. The user's next job has the same key file, and the kernel gives its mpiexec the same port: the
# login host has few such ports, to suit a firewall. The two jobs must not mix. The control gives the next job another key.
HERE=$(dirname "$(realpath "$0")") LAB_LIMIT=100; . "$HERE/../lib/lab.sh"
hosts 5; on 1 sysctl -q net.ipv4.ip_local_port_range='50000 50001'
on 1 sysctl -q net.ipv4.tcp_max_tw_buckets=0  # in place of waiting a minute between the jobs
(umask 077; head -c 32 /dev/urandom > key)
start=("$BIN/mpiexec" --launcher-exec "$W/rsh" --key-file key)
ip netns exec host1 "${start[@]}" -H 10.9.0.2,10.9.0.3 sh -c 'touch running; for i in $(seq 13); do echo first job; sleep 1; done' > first 2>&1 &
await_file running; sleep 0.5; kill -HUP $!; wait 2> /dev/null; sleep 6
[[ $2 == control ]] && head -c 32 /dev/urandom > key
on 1 setsid -w timeout 60 "${start[@]}" -H 10.9.0.4,10.9.0.5 sh -c 'for i in $(seq 15); do echo second job; sleep 1; done; exit 7' > second 2>&1
status=$? foreign=$(grep -c 'first job' second) own=$(grep -c 'second job' second)
result orphan_calls_next_job $((status == 7 && foreign == 0 && own >= 29)) "status $status (7 is right), $own of its 30 lines, and $foreign of the other job's; $(grep -m 1 tidelock second)"
