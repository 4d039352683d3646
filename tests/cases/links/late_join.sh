#!/bin/sh
# The path from a new host to a job queues packets for 3 s, as a link that the job fills may, until the job has admitted the host. It must join.
# usage: late_join.sh BIN [control]
#   control  the path has no queue
. "$(dirname "$0")/../lib/hosts.sh"
make_hosts 3
[ "$2" = control ] || echo 1500 > delay
use_late_wire 3
know_neighbours
sed -i 3d hosts
start_job 120 -n 2 sh -c 'echo ready; exec sleep 120'
{ on 3 setsid -w "$BIN/mpiexec" --join 10.99.0.1 --self 10.99.0.3 --key-file key < /dev/null > out.3 2>&1; touch ended; } &
state() { on 1 "$BIN/tidelock" status --host 10.99.0.1 --key-file key --json | python3 -c 'import json, sys; print(*(each["state"] for each in json.load(sys.stdin)["machines"][2:]))'; }
while [ ! -e ended ] && [ ! -e status.1 ] && seen=$(state) && [ "$seen" != live ]; do
  [ -z "$seen" ] || echo 0 > delay
  sleep 0.1
done
cat out.1 out.3
end_hosts
ok=0; [ "$seen" = live ] && ok=1
echo "RESULT name=late_join ok=$ok state=${seen:-unknown}"
[ $ok = 1 ]
