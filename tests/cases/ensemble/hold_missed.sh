#!/usr/bin/env bash
# Machine 0 is silent for 15 s, far below --expel-after. Meanwhile the operator stops member 0, which runs there ("waiting": member 3, which waits).
# With "resume" it resumes member 3, which was held back before, and must then run.
# If the command says that it is stopped and held back, it must not run on and be done. With "control" the silent machine is 2.
. "$(dirname "$0")/../lib/common.sh"; . "$HERE/holds.inc"
[[ $* == *waiting* || $* == *resume* ]] && member=3 || member=0
[[ $control ]] && silent=2 || silent=0
ensemble --members 4 -n 1 --machines 3 --slots 1 -- ./waiter "$WORK"
await '[[ -s runs/0/1/stdout && -s runs/1/1/stdout && -s runs/2/1/stdout ]]'
[[ $* == *resume* ]] && order=resume && tl stop --member 3
tl fault silence --machine $silent --for 15
sleep 1; began=$SECONDS
tl ${order:-stop} --member $member || refused=1
sleep $((began + 17 > SECONDS ? began + 17 - SECONDS : 0))
tl status | grep -i 'member\|held'
touch go-0; sleep 1; touch go; wait $run; status=$?
cat out
[[ $refused ]] && result 1 "the order was refused"
[[ $order ]] && expect 0 $status
[[ -e runs/$member/done ]] && result 0 "member $member ran to its end, and the status is $status"
expect 75 $status
