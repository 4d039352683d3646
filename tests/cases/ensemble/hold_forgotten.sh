#!/usr/bin/env bash
# A waiting member is held back. Then the machines are swapped, as docs/machines.md advises: new ones are added and the old ones drained.
# The member must still wait. With "control" the order is given after the machines were added.
. "$(dirname "$0")/../lib/common.sh"; . "$HERE/holds.inc"
ensemble --members 4 -n 3 --machines 3 --slots 1 -- ./waiter "$WORK"
await '[[ -s runs/0/1/stdout ]]'
tl stop --member 2; tl stop --member 3
tl add; tl add; tl add
[[ $control ]] && tl stop --member 2 && tl stop --member 3
await '[[ -s runs/1/1/stdout ]]'
touch go-0; await '[[ -e runs/0/done ]]'
for machine in 0 1 2; do tl drain $machine; done
sleep 3; tl status; touch go; wait $run; status=$?
cat out
expect "75 0 1" "$status $(cd runs && echo *)"
