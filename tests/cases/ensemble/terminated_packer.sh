#!/usr/bin/env bash
# A process that a rank left running gets SIGTERM from outside, 2 s after the script has ended. The attempt
# must fail. With "control" it is 7 s.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
ensemble() { setsid -w timeout -k 5 30 "$BIN/tidelock" ensemble -n 1 "$@" < /dev/null; }
cat > model <<'END'
#!/bin/sh
sh -c 'echo half > packed; echo $$ > pid; [ "$TIDELOCK_ATTEMPT" != 1 ] || exec sleep 20; echo whole > packed' &
END
chmod +x model
ensemble --state runs --members 1 -- ./model &
for _ in {1..200}; do [[ -s runs/0/1/pid ]] || sleep 0.1; done
sleep $((control ? 7 : 2))
kill "$(< runs/0/1/pid)"
wait
expect whole "$(cat runs/0/done/packed)"
