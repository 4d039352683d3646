#!/bin/sh
# doubt_in_queue.sh BIN [control]: see doubt_in_queue.c. The path is slow, and is never cut. control: the job does not fill it.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/hosts.sh"
"$BIN/mpicc" "$HERE/doubt_in_queue.c" -o program || exit 2
bytes=1000000
[ "${2:-}" = control ] && bytes=8
make_hosts 2
CONGESTION=cubic start_job 100 -n 16 -ppn 8 ./program $bytes
tc qdisc add dev to2 root tbf rate 500kbit burst 32k latency 1s || exit 2
touch go
await_carried 500000 tc -s qdisc show dev to2
touch full
until grep -qs '^RESULT' out.2 || [ -e status.2 ]; do sleep 0.2; done
end_hosts
grep -h '^RESULT' out.* || cat out.*
grep -q '^RESULT.* ok=1' out.*
