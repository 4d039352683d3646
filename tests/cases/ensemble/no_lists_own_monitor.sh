#!/usr/bin/env bash
# No fault. The kernel keeps no lists of children. A script ends its own monitor, which runs under a wrapper and takes a second to tidy
# up. The member must be done at once. With "control" the kernel is this host's.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
cc -shared -fPIC "$HERE/old_kernel.c" -o old.so || exit 2
[[ $control ]] || export LD_PRELOAD=$WORK/old.so
cat > monitor <<'END'
trap 'sleep 1; trap - TERM; kill $$' TERM
echo $$ > pid
while :; do sleep 0.05; done
END
cat > model <<END
(sh $WORK/monitor; exit \$?) > log 2>&1 &
until [ -s pid ]; do sleep 0.02; done
kill \$(cat pid)
END
setsid -w timeout -k 5 60 "$BIN/tidelock" ensemble --state runs --members 1 -n 1 -- sh "$WORK/model" < /dev/null
expect "0 1" "$? $(readlink runs/0/done)" "(status, attempt)"
