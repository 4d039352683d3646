#!/usr/bin/env bash
# A member of an ensemble cannot sync a mirrored window or a queue.
# usage: member_sync.sh BIN [control] [queue | shadow]. The control runs the same program in a job with a folder.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"
mode=${options[0]:-window} options=()
"$BIN/mpicc" -O1 "$HERE/member_sync.c" -o model || exit 2
ensemble() { setsid -w timeout -k 5 40 "$BIN/tidelock" ensemble --state runs --members-from "$1" -n 1 --machines 3 --slots 1 -- ./model "$mode" 2>> log; }
if [[ $control ]]; then
  [[ $mode == shadow ]] && mode=window
  said=$(job -n 1 --checkpoint-dir folder ./model "$mode" 2> log)
  expect "ok 42" "${said##*: } $(TIDELOCK_MEMBER=reader job -n 1 --checkpoint-dir folder ./model window 2>> log)"
fi
if [[ $mode == queue ]]; then
  echo writer > first && ensemble first
  expect "sync of storms: ok" "$(cat runs/writer/done/stdout)"
fi
# The writer syncs and is done. The run is then stopped, and the same command goes on.
export HOLD=$WORK/hold
touch hold && printf '%s\n' writer idle > first && echo reader > second
ensemble first &
for _ in $(seq 400); do [[ -e runs/writer/done ]] && break; sleep 0.05; done
"$BIN/tidelock" stop > /dev/null
wait
rm hold
ensemble first || result 0 "the second run failed: $(tail -n 1 log)"
ensemble second
expect "sync of surge: ok; the window has 42" "$(cat runs/writer/done/stdout); the window has $(cat runs/reader/done/stdout)"
