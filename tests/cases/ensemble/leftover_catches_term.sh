#!/usr/bin/env bash
# SIGTERM from outside ends a step that a script has left running, which tidies up first. The member must not be done
# without that step's result. With "control" the step crashes instead.
# shellcheck disable=SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
cat > step <<END
trap '${control:+kill -SEGV \$\$;} exit 143' TERM
touch catching
while [ -e /proc/\$1 ]; do sleep 0.05; done
echo \$\$ > $WORK/pid
while [ \$TIDELOCK_ATTEMPT = 1 ]; do sleep 0.05; done
echo whole > result
END
setsid -w timeout -k 5 60 "$BIN/tidelock" ensemble --state runs --members 1 -n 1 --max-retries 1 -- \
  sh -c "sh $WORK/step \$\$ & until [ -e catching ]; do sleep 0.05; done" < /dev/null &
for _ in {1..400}; do [[ -s pid ]] || sleep 0.05; done
kill "$(cat pid)" || exit 2
wait
expect whole "$(cat runs/0/done/result)"
