#!/usr/bin/env bash
# The kernel keeps no lists of children. A rank leaves a step running, which catches no signal. 1 s later it gets SIGTERM from outside (earlyoom, an operator).
# That attempt must not count. With "control" the kernel is this host's.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
cc -shared -fPIC "$HERE/old_kernel.c" -o old.so || exit 2
cat > model <<END
[ \$TIDELOCK_ATTEMPT = 1 ] || exit 0
sleep 15 > log 2>&1 &
echo \$! > $WORK/pid
END
(until [ -s pid ]; do sleep 0.02; done; sleep 1; kill "$(cat pid)") &
[[ $control ]] || export LD_PRELOAD=$WORK/old.so
setsid -w timeout -k 5 60 "$BIN/tidelock" ensemble --state runs --members 1 -n 1 -- sh "$WORK/model" < /dev/null
expect "0 2" "$? $(readlink runs/0/done)" "(status, attempt)"
