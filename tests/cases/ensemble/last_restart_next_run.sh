#!/usr/bin/env bash
# A member needs two of three hosts. It fails once by chance on the first, and is excused. The third kills every rank, as when memory is
# short. Once the member runs on the sound two, the run is stopped, as at a time limit. The same command must finish it. With "control"
# the run is not stopped.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
cat > model <<END
[ \$TIDELOCK_ATTEMPT/\$LOGIN_HOST != 1/127.0.0.2 ] || exit 1
[ \$LOGIN_HOST != 127.0.0.4 ] || kill -9 \$\$
[ \$LOGIN_HOST = 127.0.0.2 ] || exit 0
touch $WORK/sound
until [ -e $WORK/go ]; do sleep 0.02; done
END
run() {
  setsid -w timeout -k 5 60 "$BIN/tidelock" ensemble --state runs --members 1 -n 2 --host 127.0.0.2:1,127.0.0.3:1,127.0.0.4:1 "${by_login[@]}" \
    -- sh "$WORK/model" < /dev/null
}
run > first 2>&1 &
for _ in {1..1000}; do [[ -e sound ]] || sleep 0.05; done
if [[ $control ]]; then touch go; else "$BIN/tidelock" stop || exit 2; fi
wait; cat first; touch go
run
expect 0 $? "done with attempt $(readlink runs/0/done)"
