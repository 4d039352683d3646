#!/bin/bash
# A named pipe that others can open must be refused as a key file, and private pipes must be taken. The control makes it private.
. "$(dirname "$0")/../lib/common.sh"
mkfifo -m "$([[ $control ]] && echo 600 || echo 666)" shared; mkfifo -m 600 private
taken=""
for pipe in shared private; do
  echo secret > $pipe & writer=$!
  job --key-file $pipe true 2>> errors; taken+="$? "
  exec {reader}<> $pipe; wait $writer; exec {reader}<&-
done
job --key-file <(echo secret) true; taken+="$? "
echo secret | job --key-file /dev/stdin true; taken+=$?
[[ $control ]] && expect "0 0 0 0" "$taken"
expect "2 0 0 0, 1" "$taken, $(grep -c 'other users have access' errors)"
