#!/usr/bin/env bash
# No fault. A rank's script leaves a step running under another group, as sg does. The run may not ask for that one's limits, as a plain
# user's may not. The member must be done only with the step's result. With "control" the step keeps its group.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
[[ $control ]] && group=$(id -g) || group=65534
cat > model <<END
setpriv --regid $group --keep-groups sh -c 'touch begun; sleep 2; echo whole > result' > log 2>&1 &
until [ -e begun ]; do sleep 0.02; done
END
setsid -w timeout -k 5 60 setpriv --bounding-set -sys_resource --inh-caps -sys_resource \
  "$BIN/tidelock" ensemble --state runs --members 1 -n 1 -- sh "$WORK/model" < /dev/null
expect "0 whole" "$? $(cat runs/0/done/result)"
