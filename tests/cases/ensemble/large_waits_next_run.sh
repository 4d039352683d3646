#!/usr/bin/env bash
# The first of three hosts is bad. A member needs a host and a half, fails there, is excused, and waits for the slots of the other member.
# The run is stopped, as at a time limit, and the same command is given again. No member may fail. With "control" the run is not stopped.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
cat > model <<END
[ \$LOGIN_HOST != 127.0.0.2 ] || exit 1
[ \$TIDELOCK_MEMBER = 0 ] || until [ -e $WORK/go ]; do sleep 0.02; done
END
run() {
  setsid -w timeout -k 5 60 "$BIN/tidelock" ensemble --state runs --members 2 -n 3 --host 127.0.0.2:2,127.0.0.3:2,127.0.0.4:2 "${by_login[@]}" \
    -- sh "$WORK/model" < /dev/null
}
run > first 2>&1 &
for _ in {1..1000}; do grep -q 'must start again' first && break; sleep 0.05; done
if [[ $control ]]; then touch go; else "$BIN/tidelock" stop || exit 2; fi
wait; cat first; touch go
[[ $control || ! -e runs/0/2 ]] || result 0 "the member did not have to wait"
run
expect "0 2" "$? $(find runs -name 'done' | wc -l)" "(status, done members)"
