#!/usr/bin/env bash
# Three hosts with --self, and two teams that span them. SIGTERM reaches them 1 s apart, well within the 5 s. All must exit with 75. In the control, they get it at once.
HERE=${HERE:-$(dirname "$(realpath "$0")")}; export HERE
. "$HERE/../lib/lab.sh"
"$BIN/mpicc" -O1 "$HERE/steps.c" -o model || exit 2
hosts 3; printf '10.9.0.%s\n' 1 2 3 > hostfile; (umask 077; head -c 32 /dev/urandom > key)
for h in 1 2 3; do
  ip netns exec host$h "$BIN/mpiexec" -n 6 --hostfile hostfile --self 10.9.0.$h --key-file key --checkpoint-dir saved --timeout 50 \
    --team-size 3 --team-span 3 ./model 99999 > series$h 2> out$h &
  pids[h]=$!
done
for _ in $(seq 150); do grep -qs running out1 && break; sleep 0.1; done
for h in 3 2 1; do kill "${pids[h]}"; [[ $2 == control ]] || sleep 1; done
for h in 1 2 3; do wait "${pids[h]}"; found+="$? "; done
[[ $found == "75 75 75 " ]]
result hosts_in_turn $((!$?)) "statuses=[$found] $(tail -n 1 out1)"
