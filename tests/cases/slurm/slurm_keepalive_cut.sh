#!/usr/bin/env bash
# The site has set KeepAliveTime. A host is cut off for longer than that, which breaks srun's connection, and for less than --expel-after. No rank may be lost.
#   login: the host is mpiexec's. node: it is one of the job's. control: the site has set nothing.
HERE=$(dirname "$(realpath "$0")"); . "$HERE/../lib/lab.sh"; . "$HERE/../lib/slurm_site.sh"
[[ $2 == node ]] && port=port3 || port=port1
[[ ${*: -1} == control ]] || SITE_SETTINGS=CommunicationParameters=KeepAliveTime=2,KeepAliveInterval=1,KeepAliveProbes=2
slurm 3
echo 'echo >> running; until [ -e enough ]; do sleep 0.1; done; echo finished' > rank; : > running
at 1 salloc -Q --no-kill -N 3 -n 3 timeout 45 "$BIN/mpiexec" sh rank > out 2>&1 &
job=$!
for _ in $(seq 200); do [[ $(wc -l < running) == 3 ]] && break; sleep 0.1; done
ip link set $port nomaster; sleep 7; ip link set $port master switch
sleep 8
touch enough
wait $job
status=$? finished=$(grep -cx finished out)
result slurm_keepalive_cut $((status == 0 && finished == 3)) "status $status, $finished of 3 finished; $(grep -vx finished out | head -n 2)"
