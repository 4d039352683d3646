#!/usr/bin/env bash
# A backup of a living ensemble's folder copies a member while it runs, and the log after it is done.
# The same command on the restored backup must not call that member done: it has no link, and half its output.
# usage: living_backup.sh BIN [control]     The control's backup reads .tidelock before the member ends.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/common.sh"
cat > model <<'END'
#!/bin/sh
echo "first half"
until [ -e "../../../go.$TIDELOCK_MEMBER" ]; do sleep 0.05; done
echo "normal end"
END
chmod +x model
ensemble() {
  setsid -w timeout -k 5 40 "$BIN/tidelock" ensemble --state runs --members 2 -n 1 --slots 1 \
    --check "grep -q 'normal end' stdout" -- ./model
}
await() { for _ in {1..200}; do "$@" && return; sleep 0.05; done; result 0 "never true: $*"; }
ensemble &> first &
await test -s runs/0/1/stdout
mkdir backup && cp -a runs/0 backup/
[[ $control ]] && cp -a runs/.tidelock backup/
touch go.0
await grep -rqs '"ending":"done"' runs/.tidelock
[[ $control ]] || cp -a runs/.tidelock backup/
touch go.1 && wait
rm -r runs && mv backup runs # the disk is lost, and the backup is restored
ensemble &> second
status=$?
if grep -qs 'normal end' runs/0/done/stdout || ((status != 0)); then result 1 "status $status"; fi
result 0 "status 0, [$(tail -n 1 second)], but member 0 has only [$(cd runs && echo 0/*)] with [$(cat runs/0/1/stdout)]"
