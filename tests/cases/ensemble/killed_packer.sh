#!/usr/bin/env bash
# A script starts gzip in the background and works on. SIGKILL ends gzip, as when memory runs out. The member must
# not be done with a cut archive. With "control" the kill comes after the script has ended.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
. "$HERE/small_model.inc"
cat > wrapper <<END
#!/bin/bash
await_kill() { until [ -e $WORK/killed ]; do sleep 0.05; done; }
$WORK/model || exit
echo \$\$ > $WORK/script
{ seq 300000; [ \$TIDELOCK_ATTEMPT != 1 ] || await_kill; } | gzip > history.gz &
echo \$! > $WORK/packer
[ -n "${control:-}" ] || wait # which gives 0, whatever became of gzip
END
chmod +x wrapper
ensemble --members 1 --slots 1 -- ./wrapper &
for _ in $(seq 200); do [[ -s packer ]] || sleep 0.05; done
if [[ ${control:-} ]]; then
  for _ in $(seq 200); do [[ ! -e /proc/$(cat script) ]] || sleep 0.05; done
fi
sleep 1 # a kill just after a script's end passes for its own
kill -9 "$(cat packer)" || exit 2
touch killed
wait
expect whole "$(gzip -t runs/0/done/history.gz && echo whole)"
