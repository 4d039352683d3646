#!/bin/sh
# No fault. The job's own transfers fill the deep queue of a thin link into one host, so that all
# its answers are late. No call may fail, and nobody may be expelled.
# usage: busy_host.sh BIN put|send [control]
#   control  the queue is short
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" -w "$HERE/busy_host.c" -o program || exit 2
hosts=${COUNT:-5} queue=${QUEUE:-3s}
[ "$3" = control ] && queue=50ms
make_hosts "$hosts"
start_job 120 -n "$hosts" --expel-after "${EXPEL:-5}" ./program "$2" "${BYTES:-3000000}" "${LENGTH:-20}"
tc qdisc add dev to1 root tbf rate "${RATE:-2mbit}" burst 32k latency "$queue" || exit 2
touch go
wait
cat out.* | grep '^tidelock' | sort -u | head -n 5
right=$(cat out.* | grep -c 'error=0') succeeded=$(cat status.* | grep -c '^0$')
ok=$((right == hosts && succeeded == hosts))
echo "RESULT name=busy_host ok=$ok $(cat out.* | grep '^rank' | paste -sd' ')"
[ $ok = 1 ]
