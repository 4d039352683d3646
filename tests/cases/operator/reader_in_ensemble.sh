#!/usr/bin/env bash
# While an ensemble runs, somebody looks at its mirrored window with a job on the ensemble's checkpoint folder. That job must be refused,
# or do no harm: after the ensemble has ended with 0, the folder must have all that the members wrote. With "control" nobody looks.
. "$(dirname "$0")/../lib/common.sh"
. "$HERE/operator.sh"
build counter
folder=runs/.tidelock/checkpoints
ensemble --members 3 -n 1 --machines 3 --slots 1 -- ./counter add "until [ -e $WORK/go ]; do sleep 0.05; done" add add
await 'compgen -G "$folder/window-*" > /dev/null'
[[ $control ]] || { job -n 1 --checkpoint-dir $folder ./counter get; echo "reader: $?"; }
touch go; wait $run; status=$?
cat out; ls $folder
got=$(job -n 1 --checkpoint-dir $folder ./counter get | tail -n 1)
expect "0 value 9" "$status $got"
