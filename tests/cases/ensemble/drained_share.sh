#!/bin/sh
# A drained host of a --self ensemble must exit with 0 (J8), not with 75, "give the same command again".
# usage: drained_share.sh BIN [control]     The control drains nothing.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/hosts.sh"
. "$HERE/shares.inc"
make_hosts 3
start_shares 40 --members 3 -n 1 --slots 1 -- ./model
await 200 test -s runs/2/1/stdout || result 0 "it did not start"
if [ "$2" != control ]; then
  on 1 "$BIN/tidelock" drain 10.99.0.3 > /dev/null
  await 200 test -s status.3
fi
touch go; wait
got=$(cat status.* | xargs)
[ "$got" = "0 0 0" ] && result 1
result 0 "statuses [$got]; $(tail -n 1 out.1)"
