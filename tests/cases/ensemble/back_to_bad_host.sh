#!/usr/bin/env bash
# A member needs two of three machines, and leaves the one where it failed. Then a rank is killed once, as when memory runs out.
# That must not send the member back to the bad machine. With "control" no rank is killed.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
cat > model <<END
[ \$TIDELOCK_ATTEMPT != 1 ] || [ -e first-\$PPID ] || touch ../bad-\$PPID
[ ! -e ../bad-\$PPID ] || exit 3
[ \${TIDELOCK_ATTEMPT}$control != 2 ] || [ -e first-\$PPID ] || kill -9 \$\$
END
setsid -w timeout -k 5 60 "$BIN/tidelock" ensemble --state runs --members 1 -n 2 --machines 3 --slots 1 \
  --prepare 'touch first-$PPID' -- sh "$WORK/model" < /dev/null
expect 0 $?
