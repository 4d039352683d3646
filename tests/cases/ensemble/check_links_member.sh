#!/usr/bin/env bash
# No fault. The check passes, moves its member to an archive on another file system, and leaves a link in its place. The member must be
# done. With "control" the archive is on the same file system.
# shellcheck disable=SC2016,SC2154 source=/dev/null
. "$(dirname "$0")/../lib/common.sh"
mkdir archive
setsid -w timeout -k 5 60 unshare -m sh -c '[ -n "$1" ] || mount -t tmpfs none archive || exit 2
  "$0" ensemble --state runs --members 1 -n 1 --expel-after 5 --check "cd ../.. && mv 0 ../archive && ln -s ../archive/0 ." -- true' \
  "$BIN/tidelock" "$control" < /dev/null
expect 0 $?
