#!/usr/bin/env bash
# The command that started an ensemble is lost. Two hosts are added from its host, and the first two are drained. "tidelock stop" there
# must still find the job.
. "$(dirname "$(realpath "$0")")/../lib/lab.sh"
hosts 5
sed -i 's|^exec |TIDELOCK_RUN_DIR=$TIDELOCK_RUN_DIR${host##*.} exec |' rsh  # each host has its own notes
ip netns exec host1 "$BIN/tidelock" ensemble --state runs --members 1 -n 1 -H 10.9.0.2,10.9.0.3 --launcher-exec "$W/rsh" \
  -- sh -c "touch $W/running; exec sleep 100" > out 2>&1 & job=$!
await_file running || exit 2
kill -KILL $job; wait $job
for host in 4 5; do on 1 "$BIN/tidelock" add 10.9.0.$host || exit 2; done
for host in 2 3; do
  on 1 "$BIN/tidelock" drain 10.9.0.$host || exit 2
  while [[ $(ip netns pids host$host) ]]; do sleep 0.1; done
done
said=$(on 1 "$BIN/tidelock" stop 2>&1)
result added_alone $((!$?)) "$said"
