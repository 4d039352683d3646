#!/usr/bin/env bash
# One rank's script leaves a step running. A scheduler's SIGUSR1 reaches the agent, and kills that step, while another rank of the machine
# still runs. The step was cut short, so the status must not be 0. With "control" the other rank has ended too.
. "$(dirname "$0")/../lib/common.sh"
cat > wrapper <<'END'
#!/bin/bash
if [[ $TIDELOCK_RANK == 1 ]]; then
  sleep 100 &
  echo "$(ps -o ppid= -p $PPID) $PPID $$ $!" > started
else
  until [ -e go ]; do sleep 0.05; done
fi
END
chmod +x wrapper
await_end() { while [[ -e /proc/$1 ]]; do sleep 0.05; done; }
job -n 2 ./wrapper < /dev/null &
until [[ -s started ]]; do sleep 0.05; done
read -r agent engine script step < started
await_end "$script"
if [[ $control ]]; then touch go; await_end "$engine"; fi
kill -USR1 "$agent" "$step"
await_end "$step"
touch go; wait $!
status=$?
result $((status != 0)) "status=$status"
