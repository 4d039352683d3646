#!/usr/bin/env bash
# A member needs two of three machines, and has no restart. Its rank hangs on the second of those. The other two could run it. With
# "control" the first one is the bad one.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
cat > model <<END
trap 'exit 0' TERM
[ -e first-\$PPID ] && place=first || place=second
[ \$TIDELOCK_ATTEMPT/\$place != 1/$([[ $control ]] && echo first || echo second) ] || touch ../bad-\$PPID
while [ -e ../bad-\$PPID ]; do sleep 0.05; done
END
setsid -w timeout -k 5 60 "$BIN/tidelock" ensemble --state runs --members 1 -n 2 --machines 3 --slots 1 --max-restarts 0 \
  --attempt-timeout 3 --prepare 'touch first-$PPID' -- sh "$WORK/model" < /dev/null
expect "0 1" "$? $(find runs -name 'bad-*' | wc -l)" "(status, bad machines)"
