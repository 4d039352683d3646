#!/usr/bin/env bash
# Slurm suspends a job by SIGTSTP and, 2 s later, SIGSTOP. That finds mpiexec still waiting for its stopped hosts to
# confirm. After SIGCONT the job must run on. With "control" mpiexec gets no SIGTSTP.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
family() { for child in $(ps -o pid= --ppid "$1"); do echo "$child" && (family "$child"); done; }
setsid "$BIN/mpiexec" "${by_login[@]}" --host 127.0.0.2,127.0.0.3 \
  sh -c 'touch up.$TIDELOCK_RANK; until [ -e go ]; do sleep 0.1; done' < /dev/null &
launcher=$!
for _ in {1..300}; do [[ -e up.0 && -e up.1 ]] || sleep 0.1; done
mapfile -t rest < <(family $launcher)
kill -STOP "${rest[@]}"
[[ $control ]] || kill -TSTP $launcher
sleep 2.3
kill -STOP $launcher
sleep 2
kill -CONT "${rest[@]}" $launcher
touch go
for _ in {1..300}; do [[ ! -e /proc/$launcher ]] || sleep 0.1; done
# shellcheck disable=SC2046 # a list of processes
[[ ! -e /proc/$launcher ]] || kill -KILL $(family $launcher) $launcher
wait $launcher
expect 0 $?
