#!/bin/sh
# The path from an operator's host to a job queues packets for 3 s, as a link that the job fills may. It must get the status.
# usage: late_status.sh BIN [control]
#   control  the path has no queue
. "$(dirname "$0")/../lib/hosts.sh"
make_hosts 3
[ "$2" = control ] || echo 1500 > delay
use_late_wire 3
know_neighbours
sed -i 3d hosts
start_job 100 -n 2 sh -c 'echo ready; exec sleep 100'
on 3 timeout 60 "$BIN/tidelock" status --host 10.99.0.1 --key-file key
status=$?
end_hosts
echo "RESULT name=late_status ok=$((status == 0)) status=$status"
[ $status = 0 ]
