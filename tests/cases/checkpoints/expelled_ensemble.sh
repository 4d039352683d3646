#!/bin/bash
# As in expelled_writer.sh, a frozen host is expelled, the others are killed, and it wakes. It must not go on with the
# ensemble's folder as if it were the whole run.
LAB_LIMIT=100
. "$(dirname "$0")/../lib/lab.sh"
hosts 3
printf '#!/bin/sh\ntouch started; until [ -e %s/go ]; do sleep 0.2; done\n' "$W" > model; chmod +x model
{ on 1 setsid -w "$BIN/tidelock" ensemble --state runs --members 6 -n 1 --host 10.9.0.1:1,10.9.0.2:1,10.9.0.3:1 --expel-after 5 \
  --launcher ssh --launcher-exec $W/rsh -- ./model > out 2>&1; } 2> /dev/null &
for member in 0 1 2; do await_file runs/$member/1/started || exit 2; done
signal() { local h; kill "-$1" $(for h in "${@:2}"; do ip netns pids "host$h"; done) 2> /dev/null; }
signal STOP 3
for _ in {1..300}; do grep -q 'was expelled' out && break; sleep 0.1; done
grep -q 'was expelled' out || exit 2
signal STOP 1 2; signal KILL 1 2
before=$(echo runs/*/*)
touch go
signal CONT 3
sleep 5
after=$(echo runs/*/*)
[[ $after == "$before" ]] && ok=1 || ok=0
result expelled_ensemble $ok "before: $before; after: $after"
