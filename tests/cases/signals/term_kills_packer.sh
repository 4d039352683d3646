#!/usr/bin/env bash
# One rank's script leaves gzip running, as it may. A scheduler then sends SIGTERM, or the signal named, to mpiexec and all of the job's
# processes. That cuts the archive, so the status must not be 0. With "control" gzip's input ends by itself, and the status must be 0.
# With KILL, only that rank's agent is struck, and takes gzip along.
signal=${2:-TERM}; set -- "$1"
. "$(dirname "$0")/../lib/common.sh"
cat > wrapper <<'END'
#!/bin/bash
[[ $TIDELOCK_RANK == 0 ]] || exit 0
until [ -e go ]; do sleep 0.05; done > >(gzip > history.gz) &
ps -o ppid= -p $PPID > agent; echo $PPID > new; mv new engine
END
chmod +x wrapper
"$BIN/mpiexec" --timeout 40 -n 2 --machines 2 ./wrapper < /dev/null & launcher=$!
family() { echo "$1"; for child in $(pgrep -P "$1"); do family "$child"; done; }
until [[ -e engine && ! -e /proc/$(< engine) ]]; do kill -0 $launcher || exit 2; sleep 0.05; done
sleep 1  # nothing shows when the other machine has reported its end
if [[ $signal == control ]]; then
  touch go; wait $launcher
  expect 0 $?
fi
{ if [[ $signal == KILL ]]; then cat agent; else family $launcher; fi; } | xargs kill -"$signal" 2> /dev/null
wait $launcher; status=$?
result $((status == 1 || status == 143)) "status=$status"
