#!/usr/bin/env bash
# No fault. With --linger 0, a monitor of another group is killed, and the filter whose pipe it holds may finish. With "control" it keeps its group.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
[[ $control ]] && group=$(id -g) || group=65534
cat > model <<END
exec > >(exec gzip > log.gz)
setpriv --regid $group --keep-groups sh -c 'touch begun; exec sleep 20' &
until [ -e begun ]; do sleep 0.02; done
echo whole
END
setsid -w timeout -k 5 60 setpriv --bounding-set -sys_resource,-sys_ptrace --inh-caps -sys_resource,-sys_ptrace \
  "$BIN/tidelock" ensemble --state runs --members 1 -n 1 --linger 0 -- bash "$WORK/model" < /dev/null
expect "0 whole" "$? $(zcat runs/0/done/log.gz)"
