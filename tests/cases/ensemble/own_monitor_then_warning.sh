#!/usr/bin/env bash
# A script ends its own monitor with SIGHUP, and leaves a step running. Later only the engine gets SIGHUP, which kills nothing. The check
# passes, so the first attempt must count. With "control" the monitor is ended with SIGTERM.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
[[ $control ]] && signal=TERM || signal=HUP
cat > monitor <<END
trap 'while [ -e /proc/\$1 ]; do sleep 0.02; done; trap - $signal; kill -$signal \$\$' $signal
echo \$\$ > $WORK/pid
while :; do sleep 0.02; done
END
cat > model <<END
[ \$TIDELOCK_ATTEMPT = 1 ] || exit 0
echo \$PPID > $WORK/engine
until [ -e $WORK/go ]; do sleep 0.02; done &
sh $WORK/monitor \$\$ &
until [ -s $WORK/pid ]; do sleep 0.02; done
kill -$signal \$!
END
setsid -w timeout -k 5 60 "$BIN/tidelock" ensemble --state runs --members 1 -n 1 --check true -- env --default-signal sh "$WORK/model" < /dev/null &
until [[ -s pid && ! -e /proc/$(< pid) ]]; do sleep 0.02; done
sleep 1 # so the warning cannot be what ended the monitor
kill -HUP "$(< engine)" || exit 2
touch go; wait $!
expect "0 1" "$? $(readlink runs/0/done)" "(status, attempt)"
