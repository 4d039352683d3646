#!/bin/bash
# The sync of a member's result hangs. Until it returns, no link, mark or record may call the member done.
. "$(dirname "$0")/../lib/common.sh"
cc -w -shared -fPIC "$HERE/stand_in.c" -o stand_in.so -ldl || exit 2
FAULT=held STRUCK=$WORK/struck LD_PRELOAD=$WORK/stand_in.so setsid -w timeout -k 5 60 \
  "$BIN/tidelock" ensemble --state runs --members 1 -n 1 -- sh -c 'echo whole > result' &
for _ in $(seq 600); do [[ -d struck ]] || sleep 0.05; done
sleep 2
early=$(find runs -name 'done' -o -name '.finished-*'; grep -rl '"ending":"done"' runs)
rmdir struck || result 0 "the result was never synced"
wait $!
expect "0 whole []" "$? $(cat runs/0/done/result) [$early]"
