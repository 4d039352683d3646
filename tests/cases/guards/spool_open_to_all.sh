#!/usr/bin/env bash
# A job runs in a folder that only its owner may enter, and loses its mpiexec while that disk is full.
# No other user may be able to read what the ranks print. In the control, the disk has room.
HERE=$(dirname "$(realpath "$0")")
. "$HERE/../lib/lab.sh"
. "$HERE/users.inc"
"$BIN/mpicc" -O1 "$HERE/talker.c" -o model || exit 2
# A /tmp of this case's own, in which the installation stays visible.
prefix=$(dirname "$BIN")
mkdir prefix home && mount --bind "$prefix" prefix && mount -t tmpfs -o mode=1777 none /tmp &&
  mkdir -p "$prefix" && mount --bind prefix "$prefix" && mount -t tmpfs -o size=4m,mode=700 none home || exit 2
printf '%s\n' '#!/bin/sh' 'shift; exec sh -c "$*"' > login && chmod +x login
give home && cd home || exit 2
"${owner[@]}" "$BIN/mpiexec" -n 3 --host 127.0.0.2,127.0.0.3,127.0.0.4 -launcher ssh -launcher-exec "$W/login" "$W/model" 750 > "$W/log" 2>&1 &
launcher=$!
disown
await_text step "$W/log" || result spool_open_to_all 0 "the job did not start: $(cat "$W/log")"
[[ $2 == control ]] || "${owner[@]}" dd if=/dev/zero of=results bs=64k 2> /dev/null
kill -HUP $launcher
for _ in $(seq 300); do grep -qs 'step 749' /tmp/tidelock-*.out* tidelock-*.out && break; sleep 0.1; done
grep -qs 'step 749' /tmp/tidelock-*.out* tidelock-*.out || result spool_open_to_all 0 "the output is nowhere"
cd / && lines=$("${other[@]}" find /tmp -maxdepth 1 -type f -perm -004 -exec cat {} + | grep -c PRIVATE)
((lines == 0)) && result spool_open_to_all 1
result spool_open_to_all 0 "another user read $lines lines of the job's output: $(stat -c '%A %n' /tmp/tidelock-*.out* | head -n 1)"
