#!/usr/bin/env bash
# The model runs under timeout, which now leaves the group that the kernel would kill. It must not outlive its
# machine, whose agent is killed. With "control" timeout stays in the group.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
ensemble() { setsid -w timeout -k 5 30 "$BIN/tidelock" ensemble -n 1 "$@" < /dev/null; }
ensemble --state runs --members 1 -- sh -c \
  'echo $PPID > engine; exec timeout $0 100 sh -c "echo \$\$ > pid; exec sleep 100"' "${control:+--foreground}" &
for _ in {1..200}; do [[ -s runs/0/1/pid ]] || sleep 0.1; done
model=$(< runs/0/1/pid) && read -r agent < <(ps -o ppid= -p "$(< runs/0/1/engine)") || exit 2
kill -9 "$agent"
wait
for _ in {1..100}; do [[ ! /proc/$model/cwd -ef runs/0/1 ]] || sleep 0.1; done
[[ /proc/$model/cwd -ef runs/0/1 ]] && alive=1 || alive=0
[[ $alive == 0 ]] || kill -9 "$model"
expect 0 "$alive" "(models that still run)"
