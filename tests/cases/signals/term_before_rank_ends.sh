#!/usr/bin/env bash
# A machine's processes all get SIGTERM. Its rank's script then exits with 0, and its background step
# gives up only after the engine has ended. The step was cut short, so the status must not be 0.
. "$(dirname "$0")/../lib/common.sh"; . "$HERE/pending.inc"
cat > wrapper <<'END'
#!/bin/bash
[[ $TIDELOCK_RANK == 1 ]] || exit 0
engine=$PPID
trap 'exit 0' TERM
(
  trap 'while [ -e /proc/$engine ]; do sleep 0.05; done; exit 143' TERM
  echo "$(ps -o ppid= -p $engine) $engine $$ $BASHPID" > started
  while :; do sleep 0.05; done
) &
while :; do sleep 0.05; done
END
chmod +x wrapper
job -n 2 --machines 2 ./wrapper < /dev/null &
until [[ -s started ]]; do sleep 0.05; done
read -r agent engine script step < started
kill "$agent"
await_sigterm_taken "$agent"
kill "$step" "$engine" "$script"
wait $!
status=$?
result $((status != 0)) "status=$status"
