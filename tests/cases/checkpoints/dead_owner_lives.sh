#!/bin/bash
# A job is killed. Another, with no folder but the same key file, then gets its hosts and ports. The first must be able to go on elsewhere.
# control: the other job has another key. suspended: it has another key, and is suspended. ensemble: the first job is an ensemble.
# unknown: the folder is on a file system that is not known to share its locks between hosts.
HERE=$(dirname "$(realpath "$0")"); . "$HERE/../lib/lab.sh"
hosts 5; "$BIN/mpicc" "$HERE/saver.c" -o saver || exit 2
(umask 077; head -c 32 /dev/urandom > key; head -c 32 /dev/urandom > other)
[[ $2 != unknown ]] || { mkdir saves && mount -t ramfs none saves; } || exit 2
by=(--launcher ssh --launcher-exec ./rsh)
first=("$BIN/mpiexec" --checkpoint-dir saves); [[ $2 == ensemble ]] && first=("$BIN/tidelock" ensemble --state runs --members 1 -n 2)
run() { on 1 "${first[@]}" "${by[@]}" --key-file key --host "$1" ./saver "mark:$W/up" "await:$W/go"; }
remote() { ip netns pids host2; ip netns pids host3; }  # this lab's own processes, in its own PID namespace
run 10.9.0.2,10.9.0.3 &
await_file up || exit 2
for signal in STOP KILL; do { ip netns pids host1; remote; } | xargs kill -$signal; done; wait
while [[ $(remote; on 2 ss -Hltun; on 3 ss -Hltun) ]]; do sleep 0.1; done
key=key; [[ $2 == control || $2 == suspended ]] && key=other
on 1 "$BIN/mpiexec" "${by[@]}" --key-file $key --host 10.9.0.2,10.9.0.3 ./saver mark:other_up await:never &
await_file other_up || exit 2
[[ $2 == suspended ]] && remote | xargs kill -STOP
touch go; run 10.9.0.4,10.9.0.5 > out 2>&1; status=$?
result dead_owner_lives $((status == 0)) "status $status: $(tail -1 out)"
