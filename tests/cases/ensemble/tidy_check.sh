#!/usr/bin/env bash
# A check that runs its script from the attempt's folder, and then tidies up, must pass. With "control" it does not tidy up.
# shellcheck disable=SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
echo 'assert "normal end" in open("stdout").read()' > check.py
statuses=()
for tidy in 'find . -type l -delete' 'tar czf all.tgz --remove-files *'; do
  [[ $control ]] && tidy=true
  rm -rf runs
  setsid -w timeout -k 5 30 "$BIN/tidelock" ensemble --state runs --members 1 -n 1 --prepare "ln -s $WORK/check.py ." \
    --check "python3 check.py && $tidy" -- echo normal end < /dev/null
  statuses+=($?)
done
expect "0 0" "${statuses[*]}"
