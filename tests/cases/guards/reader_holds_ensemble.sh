#!/usr/bin/env bash
# Another user, who has no key and may only read the folder, holds a read lock on one member's stdout.
# The three members take 2 s each, one after another. In the control, that user only reads the file.
HERE=$(dirname "$(realpath "$0")")
. "$HERE/../lib/lab.sh"
. "$HERE/users.inc"
"$BIN/mpicc" -O1 "$HERE/talker.c" -o model && "$BIN/mpicc" -O1 "$HERE/read_lock.c" -o read_lock || exit 2
"${owner[@]}" "$BIN/tidelock" ensemble --state runs --members 3 -n 4 --machines 3 --slots 2 -- ./model 100 > log 2>&1 &
await_text step runs/0/1/stdout || result reader_holds_ensemble 0 "the member did not start"
if [[ $2 == control ]]; then "${other[@]}" tail -f runs/0/1/stdout > /dev/null &
else "${other[@]}" ./read_lock runs/0/1/stdout 100 & fi
await_text 'members done' log || await_text 'members done' log
done=$(find runs -name "done" | wc -l)
((done == 3)) && result reader_holds_ensemble 1
result reader_holds_ensemble 0 "$done of 3 members are done after 40 s;" \
  "$("${owner[@]}" "$BIN/tidelock" status | grep '^Progress\|^Held' | tr '\n' ';') it said [$(cat log)]"
