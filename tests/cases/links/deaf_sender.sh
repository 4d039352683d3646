#!/bin/sh
# Host 2 loses large packets on their way in. Host 3 is healthy, with round trips of 400 ms, and writes to it. So does host 1, 5 s later.
# Once host 3's call has failed, host 2 sends messages to host 1. Host 2 must be the one expelled, in each of three jobs.
# usage: deaf_sender.sh BIN [control]
#   control  host 2 sends nothing
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" -w "$HERE/roles.c" -o program || exit 2
sender=send:0:8000
[ "$2" = control ] && sender=idle
make_hosts 5
use_late_wire 3

await_output() { for _ in $(seq 300); do grep -q "$1" out.* && return; sleep 0.1; done; }

for job in 1 2 3; do
  rm -f go out.*; touch hold.0 hold.1; echo 0 > delay; heal
  start_job 100 -n 5 --expel-after 12 ./program put:1:8000 $sender put:1:8000 idle idle
  echo 200 > delay
  drop 2 'iif eth0 meta length > 1400'
  touch go; sleep 5
  rm hold.0
  await_output '^rank2 put error'
  rm hold.1
  await_output 'was expelled,'
  expelled=$(sed -n 's/.*machine 10.99.0.\([0-9]*\).* was expelled,.*/\1/p' out.* | sort -u | paste -sd,)
  [ "$expelled" = 2 ] || break
  for h in $HOSTS; do ip netns pids "host-$h"; done | xargs -r kill -KILL
  for h in $HOSTS; do while [ -n "$(ip netns pids "host-$h")" ]; do sleep 0.1; done; done
done
end_hosts
ok=0; [ "$expelled" = 2 ] && ok=1
echo "RESULT name=deaf_sender ok=$ok job=$job expelled=${expelled:-none}"
[ $ok = 1 ]
