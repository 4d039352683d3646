#!/usr/bin/env bash
# A member needs two of three machines. The second of those spoils its results, which only the check notices. The
# other two could run it. With "control" the first one is the bad one.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
cat > model <<END
[ -e first-\$PPID ] && place=first || place=second
[ \$TIDELOCK_ATTEMPT/\$place != 1/$([[ $control ]] && echo first || echo second) ] || touch ../bad-\$PPID
[ ! -e ../bad-\$PPID ] || echo NaN
END
setsid -w timeout -k 5 60 "$BIN/tidelock" ensemble --state runs --members 1 -n 2 --machines 3 --slots 1 \
  --prepare 'touch first-$PPID' --check '! grep -q NaN stdout' -- sh "$WORK/model" < /dev/null
expect 0 $?
