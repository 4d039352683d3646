#!/usr/bin/env bash
# SIGTERM reaches a model, which exits with 0, and its engine only long after. The member must not be done. With
# "control" there is a check.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
setsid -w timeout -k 5 30 "$BIN/tidelock" ensemble -n 1 --state runs --members 1 ${control:+--check 'test -e whole'} -- \
  sh -c 'trap "exit 0" TERM; echo $$ $PPID > pids; for _ in $(seq 200); do sleep 0.1; done; touch whole' < /dev/null &
for _ in {1..200}; do [[ -s runs/0/1/pids ]] || sleep 0.1; done
read -r model engine < runs/0/1/pids && kill "$model" || exit 2
for _ in {1..100}; do [[ ! -e /proc/$engine ]] || sleep 0.1; done
[[ ! -e /proc/$engine ]] || kill "$engine"
wait
expect "" "$(readlink runs/0/done)" "(done attempt)"
