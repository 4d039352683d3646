#!/usr/bin/env bash
# The first of two hosts is bad. The member moves to the sound one, and is killed there twice by chance (it has 5 restarts). It must be done. "control": once.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
cat > model <<END
[ \$LOGIN_HOST != 127.0.0.2 ] || { touch bad; exit 1; }
[ \$TIDELOCK_ATTEMPT -gt $((control ? 2 : 3)) ] || kill -9 \$\$
END
setsid -w timeout -k 5 60 "$BIN/tidelock" ensemble --state runs --members 1 -n 1 --host 127.0.0.2:1,127.0.0.3:1 "${by_login[@]}" -- sh "$WORK/model" < /dev/null
expect "0 runs/0/1/bad" "$? $(echo runs/0/*/bad)" "(status, attempts on the bad host)"
