#!/usr/bin/env bash
# One agent alone gets SIGTERM, and the job finishes by itself in the 5 s that this leaves. The script ends its own monitor, which
# takes a moment to tidy up. Nothing is lost, so the status must be 0. The control sends no signal.
. "$(dirname "$0")/../lib/common.sh"; . "$HERE/pending.inc"
cat > wrapper <<'END'
#!/bin/bash
engine=$PPID
(trap 'while [ -e /proc/$engine ]; do sleep 0.05; done; exit 143' TERM; touch up$TIDELOCK_RANK; while :; do sleep 0.05; done) &
trap "kill $!" EXIT
ps -o ppid= -p $PPID > agent$TIDELOCK_RANK
until [ -e go ]; do sleep 0.05; done
END
chmod +x wrapper
job -n 2 --machines 2 ./wrapper < /dev/null &
until [[ -e up0 && -e up1 && -s agent1 ]]; do sleep 0.05; done
read -r agent < agent1
[[ $control ]] || kill "$agent"
await_sigterm_taken "$agent"
touch go; wait $!
expect 0 $?
