#!/usr/bin/env bash
# A backup from the middle of a member's run is copied over the finished folder. The next run must not leave a cut result as done.
# The control empties the folder first.
. "$(dirname "$0")/../lib/common.sh"
cat > member <<END
#!/bin/sh
echo cut > result
[ -d $WORK/backup ] || cp -a $WORK/runs $WORK/backup
echo whole > result
END
chmod +x member
run() { setsid -w timeout -k 5 60 "$BIN/tidelock" ensemble --state runs --members 1 -n 1 --expel-after 5 "$WORK/member" >> out 2>&1 < /dev/null; }
run || { cat out; exit 2; }
[[ $control ]] && rm -rf runs
cp -a backup/. runs
run; status=$?
[[ $status != 0 || $(cat runs/*/done/result) == whole ]]
result $((!$?)) "status $status, and the result is $(cat runs/*/done/result): $(tail -n 1 out)"
