#!/usr/bin/env bash
# After SIGTERM, a job that mixes saves with offers must end with its last save on disk. With "control", it only offers.
# One job can do so by luck, so all of 40 must.
# shellcheck disable=SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
"$BIN/mpicc" "$HERE/saves_after_term.c" -o model || exit 2
for try in $(seq 40); do
  rm -rf disk run0 run1
  "$BIN/mpiexec" -n 4 --team-size 2 --machines 4 --bind-to none --checkpoint-every 0.1 --checkpoint-dir disk --grace 5 \
    ./model ${control:+control} < /dev/null > out 2>&1 &
  until [[ -e run0 && -e run1 ]]; do
    kill -0 $! || exit 2
    sleep 0.05
  done
  kill -TERM $!
  wait $!
  grep 'before the last save' out && result 0 "try=$try"
done
result 1
