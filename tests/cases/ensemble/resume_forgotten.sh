#!/usr/bin/env bash
# Member 1 is stopped and resumed, and then waits for slots. The machines are swapped one by one. It must still run.
# With "control" the operator gives `tidelock resume` once more after the swap.
. "$(dirname "$0")/../lib/common.sh"; . "$HERE/holds.inc"
ensemble --members 2 -n 3 --machines 3 --slots 1 -- ./waiter "$WORK"
await '[[ -s runs/0/1/stdout ]]'
tl stop --member 0; await '[[ -s runs/1/1/stdout ]]'; tl resume --member 0
tl stop --member 1; await '[[ -s runs/0/2/stdout ]]'; tl resume --member 1
for machine in 0 1 2; do tl add; tl drain $machine; await "[[ -s runs/0/$((machine + 3))/stdout ]]"; done
sleep 2
[[ $control ]] && tl resume --member 1
touch go; wait $run; status=$?
cat out
expect 0 "$status"
