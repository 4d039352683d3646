#!/usr/bin/env bash
# Members of an ensemble use its window "tickets". With "drop", each also has a checkpoint of that name, and drops it twice, which must
# leave the window alone. With "purged", the window's image is deleted after the last sync, so the run must exit with 1.
. "$(dirname "$0")/../lib/common.sh"
. "$HERE/operator.sh"
options=()
build counter; build calls
folder=runs/.tidelock/checkpoints
if [[ $* == *purged* ]]; then
  ensemble --members 1 -n 1 --machines 3 -- ./counter add sync "${control:+exit; }rm $WORK/$folder/window-*"
  wait $run; status=$?
  expect "$([[ $control ]] && echo 0 || echo 1)" $status "$(cat out)"
fi
[[ $control ]] && name=other || name=tickets
ensemble --members 2 -n 1 --machines 1 --slots 1 -- \
  sh -c "[ \$TIDELOCK_MEMBER = 0 ] && exec $WORK/counter add; exec $WORK/calls save:$name:1 drop:$name drop:$name"
wait $run
expect "0 value 1" "$? $(job -n 1 --checkpoint-dir $folder ./counter get)" "$(cat out)"
